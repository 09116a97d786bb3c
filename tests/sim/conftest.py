from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from tests.support.sim_cluster import SimCluster


@pytest.fixture
async def cluster(tmp_path: Path) -> AsyncIterator[SimCluster]:
    cluster = SimCluster(tmp_path)
    yield cluster
    await cluster.stop_instances()
    for instance in cluster.instances:
        assert "Traceback" not in (instance.runtime_directory / "sim.log").read_text()
