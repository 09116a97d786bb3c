"""Settings, authentication and TLS shared by the agent, the controller and the CLI."""
