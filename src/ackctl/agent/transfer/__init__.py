"""Forwarding and pacing of clones and catch-up."""
