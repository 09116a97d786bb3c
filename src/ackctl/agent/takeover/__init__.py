"""The import of servers that ackctl did not create, and their release."""
