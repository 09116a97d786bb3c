"""Applies the backlog of an unsynced copy in batches (journal/batched-catch-up.md)."""
