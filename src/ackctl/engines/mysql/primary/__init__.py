"""Semi-sync, the write gate and the allow list of a primary."""
