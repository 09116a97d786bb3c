"""The relays between an engine's clone protocol and a backup in object storage."""
