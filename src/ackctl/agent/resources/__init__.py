"""Limits on what background work takes of a host's disk, link and CPU."""
