"""The process that reconciles cluster records and serves the HTTP API."""
