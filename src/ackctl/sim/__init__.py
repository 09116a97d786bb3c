"""A simulated semi-synchronous database with real sockets and a real log."""
