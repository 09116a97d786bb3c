"""Background work of a host, with progress, a priority and cancellation."""
