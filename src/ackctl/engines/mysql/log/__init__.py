"""Listing, purging, cutting and exporting binary logs."""
