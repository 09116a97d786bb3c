"""Compare-and-swap storage for records, leases and events."""
