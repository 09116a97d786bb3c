"""The ackctl command."""
