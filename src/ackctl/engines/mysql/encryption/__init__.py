"""Keyrings, and the files that are encrypted with their keys."""
