"""What the driver examines periodically in a running server."""
