"""Fixtures that several test directories use. Their imports are local, to keep collection fast."""

import contextlib
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import pytest

if TYPE_CHECKING:
    from ackctl.lab.fleet import LocalFleet


@pytest.fixture(scope="session")
def mysqld_path() -> Path:
    from ackctl.lab.tools import find_program

    return find_program("mysqld")


@pytest.fixture
def start_fleet(tmp_path: Path) -> Iterator[Callable[..., "LocalFleet"]]:
    """Return `start(fleet_file_text, **fleet_options)`. Every fleet stops when the test ends."""
    from ackctl.lab.fleet import FleetOptions, LocalFleet

    with contextlib.ExitStack() as cleanup:

        def start(fleet_file: str, **options: object) -> LocalFleet:
            directory = Path(tempfile.mkdtemp(prefix="fleet-", dir=tmp_path))
            return cleanup.enter_context(LocalFleet.start(directory, fleet_file, FleetOptions(**options)))

        yield start
