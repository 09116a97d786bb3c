"""Pages that a host already has do not cross the link again, and never give a wrong copy."""

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from tests.support.scenario import CLUSTER

DATA_SIZE = 24 * 1024**2
REMAINING_COPY_SECONDS = 12


def load_random_data(scenario):
    if scenario.engine == "mysql":
        rows = ",".join(["(RANDOM_BYTES(1024))"] * 1024)
        scenario.run_as_root(scenario.primary, "CREATE TABLE app.blobs (id SERIAL, content BLOB)")
        for _ in range(DATA_SIZE // 1024**2):
            scenario.run_as_root(scenario.primary, f"INSERT INTO app.blobs (content) VALUES {rows}")
        scenario.wait_for_writes()
        # Pages that are still dirty during the file copy are sent in the page copy, which has no delta.
        query = "SELECT COUNT(*) FROM app.blobs"
        wait_until(
            lambda: scenario.run_as_root(scenario.replicas[0], query) == ((DATA_SIZE // 1024,),), query
        )
        scenario.run_as_root(scenario.replicas[0], "FLUSH LOCAL TABLES app.blobs FOR EXPORT")


def follow_clone(scenario, attempt, max_link_bytes=float("inf")):
    """Return the last status of the attempt, or the first beyond `max_link_bytes`."""
    clones = []

    def is_done(status):
        current = [item.clone for item in status.instances if item.clone and item.clone.attempt == attempt]
        clones.extend(clone for clone in current if clone.link_bytes)
        return clones and (not current or clones[-1].link_bytes > max_link_bytes)

    scenario.wait_for_status(is_done)
    return clones[-1]


def start_partial_clone(scenario, data_share):
    """Grow to 2 replicas, and return the recipient once it has received `data_share` of DATA_SIZE.

    The rate falls with the remaining size, so the copy is still running when the caller interrupts it.
    """
    link_bytes, min_link_bytes = 0, data_share * DATA_SIZE
    while link_bytes <= min_link_bytes:
        rate = (DATA_SIZE - link_bytes) // REMAINING_COPY_SECONDS
        scenario.declare(replicas=2, max_clone_rate=f"{rate}B/s")
        clone = follow_clone(scenario, 1, min(min_link_bytes, link_bytes + DATA_SIZE / 8))
        assert not clone.has_basis
        link_bytes = clone.link_bytes
    return scenario.experiment.select_name("recipient")


def test_retry_and_regrowth_send_only_the_pages_that_the_host_lacks(start_scenario, engine):
    sim_settings = {"sim": {"data_size": f"{DATA_SIZE}B", "compression_ratio": 1}} if engine == "sim" else {}
    with start_scenario(replicas=1, rate=20, removal_retention="1h", **sim_settings) as scenario:
        load_random_data(scenario)
        recipient = start_partial_clone(scenario, 0.75)
        host = scenario.fleet.get_instance(recipient).host
        scenario.inject(faults.Kill(f"host:{recipient}")).heal()

        retry = follow_clone(scenario, 2)
        assert retry.has_basis and retry.link_bytes < 0.6 * DATA_SIZE
        scenario.wait_until_ready()
        assert [event.details["instance"] for event in scenario.get_events("start_clone")] == [recipient] * 2
        assert not (scenario.fleet.get_instance(recipient).directory / "bases").exists()

        scenario.experiment.resize(CLUSTER, remove=(recipient,))
        scenario.wait_for_status(lambda status: any(copy.is_reusable for copy in status.retained_copies))
        scenario.inject(faults.CorruptDisk("retained_instance")).heal()
        scenario.inject(faults.Kill(f"agent:{recipient}")).heal()
        scenario.wait_for_status(lambda status: status.retained_copies[0].reason_code == "copy_unverifiable")
        scenario.declare(replicas=2, max_clone_rate="2MiB/s")

        regrowth = follow_clone(scenario, 1)
        assert regrowth.has_basis and regrowth.link_bytes < 0.7 * DATA_SIZE
        assert host in {instance.host for instance in scenario.wait_until_ready().instances}
