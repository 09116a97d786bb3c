"""Small fleet files for tests."""

import tomli_w


def format_fleet_file(*clusters: str, **settings: object) -> str:
    """Declare `clusters`, by default `payments`, with 2 replicas at K=1 unless `settings` differ."""
    defaults = {"engine": "sim", "replicas": 2, "ack_count": 1, "ack_floor": 1, "removal_retention": "0s"}
    tables = {name: {} for name in clusters or ("payments",)}
    return tomli_w.dumps({"defaults": defaults | settings, "clusters": tables})
