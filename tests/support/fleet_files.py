"""Small fleet files for tests."""

from ackctl.lab.toml_writer import format_toml


def format_fleet_file(*clusters: str, **settings: object) -> str:
    """Declare `clusters`, by default `payments`, with 2 replicas at K=1 unless `settings` differ."""
    defaults = {"engine": "sim", "replicas": 2, "ack_count": 1, "ack_floor": 1, "removal_retention": "0s"}
    tables = {name: {} for name in clusters or ("payments",)}
    return format_toml({"defaults": defaults | settings, "clusters": tables})
