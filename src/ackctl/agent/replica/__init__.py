"""The agent's work for a replica: lag, repair and the continuity of its log."""
