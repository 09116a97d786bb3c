"""The driver for the simulated engine."""
