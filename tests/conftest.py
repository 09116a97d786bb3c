"""Rules for all tests, and shared fixtures. Imports of ackctl are local, to keep collection fast."""

import contextlib
import gc
import os
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import pytest

from tests.support.processes import kill_processes_in

if TYPE_CHECKING:
    from ackctl.lab.fleet import LocalFleet

pytest_plugins = ["tests.support.schedule", "tests.support.admission", "tests.support.s3_server"]


def pytest_configure(config: pytest.Config) -> None:
    """Give each xdist worker its own session, as each server has.

    Linux divides a busy CPU equally between sessions (autogroups). In one session, all tests and their
    commands together would get the share of one server.
    """
    if hasattr(config, "workerinput"):
        os.setsid()


def pytest_collection_finish() -> None:
    """Each full garbage collection would pause the event loop to scan every collected test and module."""
    gc.collect()
    gc.freeze()


def pytest_itemcollected(item: pytest.Item) -> None:
    for marker in item.iter_markers("xfail"):
        if not {"raises", "strict"} <= marker.kwargs.keys():
            raise pytest.UsageError(
                f"{item.nodeid}: use a marker of tests/support/known_issues.py, not xfail"
            )


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(call: pytest.CallInfo):
    """A failure of a fixture is never the expected failure."""
    report = yield
    if call.when != "call" and hasattr(report, "wasxfail"):
        report.outcome = "failed"
        del report.wasxfail
    return report


@pytest.fixture
def tmp_path(tmp_path: Path) -> Iterator[Path]:
    """Extends pytest's fixture: no process in the directory outlives the test."""
    yield tmp_path
    kill_processes_in(tmp_path)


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
