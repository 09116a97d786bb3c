"""Applies the backlog of an unsynced copy in batches (journal/decisions/batched-catch-up.md)."""
