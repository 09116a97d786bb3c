"""The receiver, the applier and the readers of a replica."""
