"""A growth takes the unchanged pages from the last backup, and from the donor if the backup is unusable."""

import shutil

import msgspec

from ackctl.agent.resources.relay_process import MEMBER_DIRECTORY_NAME, RelayProcess
from ackctl.relay.messages import RESULT_FILE, RelayStatus
from tests.support.backups import TIMEOUT, wait_for_replicated_rows, write_rows
from tests.support.scenario import CLUSTER

CLONE_SECONDS = 1500
"""The estimate of a plain clone, at which a seed may delay it by longer than any pause of a process."""


def read_link_bytes(fleet, name):
    directory = RelayProcess(fleet.get_instance(name).runtime_directory, MEMBER_DIRECTORY_NAME).directory
    return msgspec.json.decode((directory / RESULT_FILE).read_bytes(), type=RelayStatus).link_bytes


def start_seeded_growth(scenario, replica_count):
    """The clone starts under a low cap, at which the planner chooses the seed."""
    size = scenario.wait_for_status(lambda status: status.instances[0].data_size).instances[0].data_size
    clone_count = len(scenario.get_events("start_clone"))
    scenario.declare(replicas=replica_count, max_clone_rate=f"{max(1000, size // 20 // CLONE_SECONDS)}B/s")
    event = scenario.wait_for_events("start_clone", clone_count + 1)[-1]
    assert "with the unchanged pages from backup" in event.message
    return event.details["instance"]


def test_growth_is_seeded_and_outlasts_the_loss_of_the_backup(start_scenario, engine, tmp_path):
    directory = tmp_path / "backups"
    settings = {"mysql": {"encryption": True}} if engine == "mysql" else {"sim": {"data_size": "64MiB"}}
    with start_scenario(host_count=4, rate=20.0, replicas=1, **settings) as scenario:
        fleet = scenario.fleet
        write_rows(fleet, CLUSTER, 1000)
        wait_for_replicated_rows(fleet, CLUSTER)
        if engine == "mysql":
            scenario.run_as_root(scenario.replicas[0], "FLUSH LOCAL TABLES app.backed_up FOR EXPORT")
        scenario.declare(backup={"url": directory.as_uri(), "seed_clones": True})
        scenario.wait_for_status(lambda status: status.backup.last_backup_id)
        write_rows(fleet, CLUSTER, 20, version=1)

        link_sizes = []
        for replica_count in (2, 3):
            name = start_seeded_growth(scenario, replica_count)
            scenario.declare(max_clone_rate="1MB/s")
            fleet.wait_until_ready(CLUSTER, timeout=TIMEOUT)
            link_sizes.append(read_link_bytes(fleet, name))
            for path in directory.glob("*/*/backups/*/*/"):
                shutil.rmtree(path)

        assert link_sizes[0] < 0.8 * link_sizes[1]
        assert "has none of its pages" in scenario.wait_for_events("seed_abandoned")[-1].message
        assert not scenario.get_events("fail_clone")
        wait_for_replicated_rows(fleet, CLUSTER)
        scenario.finish()
