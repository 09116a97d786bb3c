"""What an operator declares: specs, the fleet file, units and their validation."""
