"""Gives an instance its data: the bootstrap, both ends of a clone, and the catch-up."""
