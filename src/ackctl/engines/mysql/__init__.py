"""The driver for MySQL 8.4 and 9.x with the semi-sync and clone plugins."""
