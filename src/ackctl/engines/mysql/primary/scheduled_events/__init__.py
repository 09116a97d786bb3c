"""Scheduled events, which run on the primary only and at most once for each due time."""
