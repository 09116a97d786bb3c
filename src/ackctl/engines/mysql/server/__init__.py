"""The mysqld process, and what the driver maintains in it in every role."""
