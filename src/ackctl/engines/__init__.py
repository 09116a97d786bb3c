"""Drivers that give the agent one interface to every database engine."""
