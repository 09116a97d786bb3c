"""The agent's HTTP and WebSocket endpoints."""
