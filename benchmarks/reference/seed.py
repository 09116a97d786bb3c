"""A cache of loaded clusters: the disks of their hosts, and the store. Loading takes longer than a run."""

import contextlib
import hashlib
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ackctl.lab.errors import LabError
from ackctl.lab.tools import find_program
from benchmarks.mysql_data import SCHEMAS
from benchmarks.reference.fleet import CHECKOUT
from benchmarks.reference.hosts import ROOT_DIRECTORY, create_hosts
from benchmarks.reference.parameters import Parameters
from benchmarks.reference.setup import Setup
from benchmarks.reference.workload import create_spec, plan_clusters

DEFAULT_CACHE_DIRECTORY = Path.home() / ".cache/ackctl-reference"
DESCRIPTION_NAME = "seed.json"
"""Written last."""
STATE_PATTERNS = ("store.db", "store.db-wal", "mysql.password")


def _describe_seed(product: str | None, parameters: Parameters) -> bytes:
    """`io_capacity` is left out, because a running server can change it."""
    clusters = {
        cluster.name: (
            cluster.shard_count,
            cluster.shard_unit_count,
            SCHEMAS[cluster.schema_name],
            create_spec(cluster, replace(parameters, io_capacity=0))["mysql"],
        )
        for cluster in plan_clusters(replace(parameters, neighbors="none"))
    }
    mysqld_path = find_program("mysqld").resolve()
    return msgspec.json.encode([product or str(CHECKOUT), str(mysqld_path), clusters])


def get_seed_directory(cache_directory: Path, product: str | None, parameters: Parameters) -> Path:
    return cache_directory / hashlib.sha256(_describe_seed(product, parameters)).hexdigest()[:16]


def is_seed_complete(seed_directory: Path) -> bool:
    return (seed_directory / DESCRIPTION_NAME).exists()


def _copy_images(paths: list[Path], directory: Path) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda path: subprocess.run(["cp", path, directory], check=True), paths))


def _copy_state(source_directory: Path, target_directory: Path) -> None:
    for path in (path for pattern in STATE_PATTERNS for path in source_directory.glob(pattern)):
        shutil.copy(path, target_directory)


def create_seed(
    seed_directory: Path,
    parameters: Parameters,
    interpreter: Path,
    run_directory: Path,
    output_directory: Path,
) -> None:
    limits = {"primary_limit": "none", "donor_limit": "none", "recipient_limit": "none"}
    parameters = replace(parameters, neighbors="none", io_capacity=0, **limits)
    setup = Setup(parameters, *create_hosts(run_directory, parameters), interpreter, output_directory)
    fleet, clusters = setup.fleet, setup.clusters
    fleet.start()
    fleet.declare_hosts()
    with contextlib.suppress(LabError):  # Release 0.5 neither needs nor accepts this confirmation.
        fleet.run_command("adopt", "*", "--create")
    setup.create_clusters(clusters)
    setup.move_primaries()
    # Random keys would cost a read and a write for each index entry. The next start resets the size.
    size = f"GREATEST(@@innodb_buffer_pool_size, {clusters[0].data_size:.0f})"
    setup.query_members(f"SET GLOBAL innodb_buffer_pool_size = {size}")
    setup.insert_rows({cluster: range(cluster.shard_unit_count) for cluster in clusters})
    setup.query_members("SET GLOBAL innodb_buffer_pool_dump_now = ON")
    setup.purge_logs()
    setup.flush_pages()
    setup.log_message(f"save the disks in {seed_directory}")
    fleet.stop_controller()
    hosts = [fleet.hosts[name] for name in clusters[0].hosts]
    for host in hosts:
        host.disconnect_and_kill()
    for host in hosts:
        host.unmount_disk()
    for path in seed_directory.iterdir():
        path.unlink()
    _copy_images([host.disk.image_path for host in hosts], seed_directory)
    _copy_state(ROOT_DIRECTORY, seed_directory)
    (seed_directory / DESCRIPTION_NAME).write_bytes(msgspec.json.encode(parameters))


def restore_seed(
    seed_directory: Path,
    parameters: Parameters,
    interpreter: Path,
    run_directory: Path,
    output_directory: Path,
) -> Setup:
    """To the product, all hosts have had a power loss."""
    _copy_images(list(seed_directory.glob("*.image")), run_directory)
    harness_cpuset, hosts = create_hosts(run_directory, parameters)
    _copy_state(seed_directory, ROOT_DIRECTORY)
    return Setup(parameters, harness_cpuset, hosts, interpreter, output_directory)
