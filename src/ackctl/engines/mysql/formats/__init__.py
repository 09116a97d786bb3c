"""The formats of files, events and statements. Nothing here opens a session."""
