"""Benchmarks of whole fleets. docs/performance.md describes them."""
