"""The accounts of a running server, and their passwords."""
