"""Planned work under application load. Each scenario raises AssertionError if a client is harmed."""

from ackctl.lab.waiting import wait_until
from benchmarks.clients.applications import ChangeCapture, Readers, Writers, connect_with_retries, run_threads
from benchmarks.clients.deployment import CLUSTER, TIMEOUT, Deployment, fetch_rows

WRITER_COUNT = 8
READER_COUNT = 6


def check_writes(deployment: Deployment, writers: Writers) -> None:
    assert writers.failures == [], writers.failures
    stored_ids = {row_id for (row_id,) in deployment.primary.run_query("SELECT id FROM payment")}
    assert stored_ids == writers.get_row_ids(), stored_ids ^ writers.get_row_ids()


def run_switchovers(deployment: Deployment, count: int, rate: int) -> Writers:
    """A reader on every instance, and a pooled connection that is idle during each switchover, stay open."""
    writers, instances = Writers(deployment.primary, rate), deployment.fleet.get_status(CLUSTER).instances
    readers = [deployment.get_server(instance.name).open_connection() for instance in instances]
    for reader in readers:
        fetch_rows(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        fetch_rows(reader, "SAVEPOINT before_switchovers")
    with run_threads(*[writers.run_writer] * WRITER_COUNT):
        writers.wait_for_writes(rate)
        for number in range(1, count + 1):
            pooled_connection = connect_with_retries(deployment.primary)
            deployment.change_cluster("switchover", "--to", instances[number % len(instances)].name)
            writers.wait_for_writes(rate)
            writers.write_row(pooled_connection, -number, writers.acknowledged[-1].ended_at).close()
    for reader in readers:
        fetch_rows(reader, "RELEASE SAVEPOINT before_switchovers")
        reader.close()
    check_writes(deployment, writers)
    assert writers.refusal_count >= count, writers.refusal_count
    return writers


def run_refresh(
    deployment: Deployment, rate: int, query_duration: float
) -> tuple[Writers, Readers, ChangeCapture]:
    """Grow, drain every host of the cluster and shrink, under writes, queries and change data capture."""
    fleet = deployment.fleet
    status = fleet.get_status(CLUSTER)
    with deployment.open_root_connection(status.primary) as root:
        fetch_rows(root, "CREATE USER capture IDENTIFIED BY 'capture'")
        fetch_rows(root, "GRANT SELECT, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO capture")
    writers, readers = Writers(deployment.primary, rate), Readers(deployment.replicas, query_duration)
    capture = ChangeCapture(deployment.primary, "capture", "capture")
    with run_threads(capture.run_capture):
        with run_threads(*[writers.run_writer] * WRITER_COUNT, *[readers.run_reader] * READER_COUNT):
            deployment.change_cluster("resize", "--replicas", "+1")
            hosts = {instance.host for instance in fleet.get_status(CLUSTER).instances}
            fleet.run_command("drain", *hosts, "--wait", timeout=TIMEOUT)
            assert hosts.isdisjoint(instance.host for instance in fleet.get_status(CLUSTER).instances)
            deployment.change_cluster("resize", "--replicas", "-1")
            writers.wait_for_writes(rate)
        wait_until(lambda: writers.get_row_ids() <= set(capture.row_ids), "the capture of every row", 60.0)
    check_writes(deployment, writers)
    assert readers.failures == [], readers.failures
    assert len(readers.counts_by_server) > status.spec.replicas, readers.counts_by_server
    assert sorted(capture.row_ids) == sorted(writers.get_row_ids())
    assert len(capture.source_uuids) > 1, capture.source_uuids
    return writers, readers, capture
