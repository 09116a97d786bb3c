"""What controllers keep in the store: schema, cache, writer, event log and backup."""
