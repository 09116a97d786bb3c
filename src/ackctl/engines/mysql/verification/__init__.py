"""Hashes ranges of rows at an exact position of the log, for the comparison of two copies."""
