"""Backups and the log archive in object storage. docs/development/backup-format.md has the format."""
