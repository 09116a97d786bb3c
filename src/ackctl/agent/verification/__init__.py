"""Compares the rows of a replica with those of another copy."""
