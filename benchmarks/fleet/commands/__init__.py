"""The duration of every command, through the CLI and through the API."""
