"""The sessions, locks and connection limits of applications."""
