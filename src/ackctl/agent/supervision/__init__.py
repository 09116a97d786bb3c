"""The lifecycle of instances, and the application of their configurations."""
