"""The SQLite store: one file shared by the controllers of one machine."""
