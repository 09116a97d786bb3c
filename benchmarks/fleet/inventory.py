"""The machines of a deployed fleet. Each line of the file is `HOST ZONE ROLE`."""

from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

Role = Literal["controller", "database", "load"]
"""A controller's machine also has an etcd member."""


class Machine(NamedTuple):
    host: str
    zone: str
    role: Role


def read_inventory(path: Path) -> list[Machine]:
    rows = [line.split() for line in path.read_text().splitlines() if line.strip()]
    return msgspec.convert(rows, list[Machine])


def list_hosts(inventory: list[Machine], role: Role) -> list[str]:
    return [machine.host for machine in inventory if machine.role == role]
