"""`cluster` runs a test on both engines, and `mysql_cluster` on MySQL alone."""

import shutil
import tempfile
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest

from ackctl.lab.tools import install_package
from tests.support.engine_cluster import EngineCluster


@pytest.fixture(scope="session")
def template_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("templates")
    yield directory
    shutil.rmtree(directory)


@pytest.fixture(params=["sim", pytest.param("mysql", marks=pytest.mark.mysql)])
async def cluster(
    request: pytest.FixtureRequest, tmp_path, template_directory
) -> AsyncIterator[EngineCluster]:
    mysqld_path = request.getfixturevalue("mysqld_path") if request.param == "mysql" else None
    async with EngineCluster(tmp_path, mysqld_path, template_directory / request.param) as cluster:
        yield cluster


@pytest.fixture
async def mysql_cluster(tmp_path, mysqld_path, template_directory) -> AsyncIterator[EngineCluster]:
    async with EngineCluster(tmp_path, mysqld_path, template_directory / "mysql") as cluster:
        yield cluster


@pytest.fixture(params=["mysql-8.4", "mysql-9"])
async def series_cluster(request, tmp_path, template_directory):
    mysqld_path = install_package(request.param) / "bin" / "mysqld"
    async with EngineCluster(tmp_path, mysqld_path, template_directory / request.param) as cluster:
        yield cluster


@pytest.fixture
def memory_directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)
