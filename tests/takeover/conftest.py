import contextlib
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from ackctl.config.fleet_file import Fleet
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.lab.local.layout import create_layout, save_layout
from tests.support.foreign_cluster import ForeignServer, initialize_template


@pytest.fixture(scope="session")
def data_template(mysqld_path: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    return initialize_template(mysqld_path, tmp_path_factory.mktemp("template"))


@pytest.fixture
def fleet(mysqld_path: Path, tmp_path: Path) -> Iterator[LocalFleet]:
    """Five hosts and no cluster."""
    layout = create_layout(Fleet(), FleetOptions(host_count=5))
    layout.mysqld_path = str(mysqld_path)
    save_layout(layout, tmp_path)
    with LocalFleet.launch(tmp_path, Fleet()) as fleet:
        yield fleet


@pytest.fixture
def start_servers(
    mysqld_path: Path, data_template: Path, fleet: LocalFleet
) -> Iterator[Callable[..., list[ForeignServer]]]:
    """Return `start(*server_ids)`, which starts one unconnected server on each of host-1, host-2, ..."""
    with contextlib.ExitStack() as cleanup:
        # Unlike tmp_path, this is short enough for a Unix socket.
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="foreign-")))

        def start(*server_ids: int) -> list[ForeignServer]:
            servers = []
            for node, server_id in zip(fleet.layout.get_nodes("agent"), server_ids, strict=False):
                address = f"{node.host}:{node.ports[-1]}"
                servers.append(
                    ForeignServer(mysqld_path, data_template, directory / node.name, address, server_id)
                )
                cleanup.callback(servers[-1].kill)
                servers[-1].start()
            for server in servers:
                server.wait_until_running()
            return servers

        yield start
        # A running agent would restart an adopted server.
        fleet.stop()
