"""Catch-up from the primary against catch-up from the donor. journal/catch-up.md has the results."""
