"""Limits the background work on a block device, so that its databases keep their commit latency.

One process per device serves every job. journal/decisions/disk-limiter.md has the alternatives.
"""
