"""The agent's part in adopting a running MySQL server that it did not start."""
