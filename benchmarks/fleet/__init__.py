"""Benchmarks of whole fleets. docs/fleet.md describes them."""
