"""The per-host process that supervises instances and applies their configurations."""
