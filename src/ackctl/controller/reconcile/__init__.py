"""The control loops, and their division among controllers."""
