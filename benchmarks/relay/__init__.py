"""Measures growth through a clone chain, and compares control laws: `python -m benchmarks.relay`."""
