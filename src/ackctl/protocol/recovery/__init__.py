"""Recovery of cluster records after a loss or restore of the store."""
