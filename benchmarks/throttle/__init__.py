"""Compares control laws for the clone throttle: `python -m benchmarks.throttle`."""
