"""The parts of a local fleet: its layout, settings files and processes."""
