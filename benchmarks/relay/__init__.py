"""A relay clone against waves. journal/relay-clone.md has the results."""
