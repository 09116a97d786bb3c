"""Seeded random scenarios, and their concurrent execution."""
