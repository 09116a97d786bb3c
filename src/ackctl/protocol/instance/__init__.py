"""The phases and the health of one instance."""
