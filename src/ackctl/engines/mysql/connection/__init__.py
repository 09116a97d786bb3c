"""Sessions, credentials and the client protocol."""
