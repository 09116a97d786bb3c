"""One instance: its stored state, its files and its observation. Nothing here imports a feature."""
