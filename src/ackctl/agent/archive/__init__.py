"""The log archive: its writer, its retention and its replay."""
