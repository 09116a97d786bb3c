"""Network faults without privileges: a TCP proxy between every pair of nodes."""
