"""Decisions that retain, purge or cut a log."""
