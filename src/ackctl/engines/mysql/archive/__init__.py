"""Reads the binary log for the log archive, and replays that."""
