"""Types and decisions of the protocol. No module in this package performs I/O."""
