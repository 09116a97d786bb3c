"""Applies the backlog of a copy that does not count yet in batches. See journal/fast-catch-up.md."""
