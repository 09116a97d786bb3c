"""The order of the tests, and shared fixtures. Their imports are local, to keep collection fast."""

import contextlib
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import pytest

if TYPE_CHECKING:
    from ackctl.lab.fleet import LocalFleet

QUICK_DIRECTORIES = {"agent", "checker", "config", "protocol", "sim", "store", "transport"}


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Run the quick tests last, so that all workers finish at about the same time."""
    items.sort(key=lambda item: item.path.parent.name in QUICK_DIRECTORIES)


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
