"""Local fleets, load generation, fault injection and history checking."""
