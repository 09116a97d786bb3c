"""Fills the buffer pool of a server before it has clients."""
