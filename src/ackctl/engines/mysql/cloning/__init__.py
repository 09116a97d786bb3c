"""Both sides of the clone plugin, and the buffer pool of a new copy."""
