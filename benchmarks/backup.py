"""Back up an encrypted MySQL cluster under load, and restore it: `python -m benchmarks.backup`."""

import asyncio
import contextlib
import sys
import tempfile
import time
from pathlib import Path

import click
import msgspec
import tomli_w

from ackctl.agent.resources.relay_process import BACKUP_DIRECTORY_NAME, MEMBER_DIRECTORY_NAME, RelayProcess
from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.relay.messages import RESULT_FILE, SETTINGS_FILE, RelayStatus
from benchmarks.relay.payments import CHECKSUM_QUERY, create_payments

CLUSTER = "bench"
TIMEOUT = 3600.0
BASELINE_SECONDS = 15


async def run_on_primary(fleet: LocalFleet, cluster: str, payment_count: int = 0) -> object:
    """Insert `payment_count` payments, and return the checksums of the tables."""
    directory = fleet.get_instance(str(fleet.get_status(cluster).primary)).runtime_directory
    with contextlib.closing(Session(await connect_as_superuser(directory))) as session:
        await session.execute("SET binlog_transaction_compression = ON; USE app")
        if payment_count:
            await create_payments(session, payment_count)
        return await session.execute(CHECKSUM_QUERY)


def describe_copy(fleet: LocalFleet, instance: str, relay_name: str) -> str:
    """The duration is the lifetime of the relay."""
    directory = RelayProcess(fleet.get_instance(instance).runtime_directory, relay_name).directory
    seconds = (directory / RESULT_FILE).stat().st_mtime - (directory / SETTINGS_FILE).stat().st_mtime
    status = msgspec.json.decode((directory / RESULT_FILE).read_bytes(), type=RelayStatus)
    return (
        f"{status.offset / 1e6:.0f} MB, transferred as {status.link_bytes / 1e6:.0f} MB, "
        f"in {seconds:.2f} s: "
        f"{status.offset / 1e6 / seconds:.0f} MB/s, "
        f"{status.usage.cpu_seconds * 1e9 / status.offset:.1f} CPU s/GB"
    )


def measure_backup(experiment: Experiment, number: int) -> str:
    experiment.begin_phase(f"baseline {number}")
    time.sleep(BASELINE_SECONDS)
    experiment.begin_phase(f"backup {number}")
    experiment.fleet.run_command("backup", CLUSTER, "--wait", timeout=TIMEOUT)
    event = [event for event in experiment.fleet.get_events(CLUSTER) if event.kind == "complete_backup"][-1]
    return f"backup: {describe_copy(experiment.fleet, event.details['instance'], BACKUP_DIRECTORY_NAME)}"


def measure_restore(fleet: LocalFleet, name: str, expected_checksums: object) -> str:
    started_at = time.monotonic()
    fleet.run_command("restore", name, "--from", CLUSTER)
    primary = fleet.wait_for_status(name, lambda status: status.primary is not None, TIMEOUT).primary
    primary_seconds = time.monotonic() - started_at
    fleet.wait_until_ready(name, timeout=TIMEOUT)
    line = (
        f"restore: {describe_copy(fleet, str(primary), MEMBER_DIRECTORY_NAME)}; "
        f"primary after {primary_seconds:.1f} s, ready after {time.monotonic() - started_at:.1f} s"
    )
    if asyncio.run(run_on_primary(fleet, name)) != expected_checksums:
        raise click.ClickException(f"the checksums of {name} differ from those of {CLUSTER}")
    fleet.run_command("delete", name, "--confirm", name, "--wait", timeout=TIMEOUT)
    return line


@click.command()
@click.option(
    "--payments", "payment_count", type=click.IntRange(200_000), default=2_000_000, help="About 600 B each."
)
@click.option("--clone-mb-per-second", type=click.IntRange(1), default=200)
@click.option("--write-rate", type=float, default=200.0)
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=3)
def main(payment_count: int, clone_mb_per_second: int, write_rate: float, repeat_count: int) -> None:
    """The backups are in a temporary directory. The restores follow the history checker, on idle cores."""
    spec = {"engine": "mysql", "replicas": 1, "ack_floor": 1, "removal_retention": "0s"}
    spec |= {"max_clone_rate": f"{clone_mb_per_second}MB/s", "mysql": {"encryption": True}}
    initial_file, options = tomli_w.dumps({"clusters": {CLUSTER: spec}}), FleetOptions(host_count=4)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_experiment(Path(directory, "run"), initial_file, options, Traffic(rate=write_rate)) as experiment,
    ):
        fleet = experiment.fleet
        checksums = asyncio.run(run_on_primary(fleet, CLUSTER, payment_count))
        backup = {"url": Path(directory, "backups").as_uri()}
        experiment.apply(tomli_w.dumps({"clusters": {CLUSTER: spec | {"backup": backup}}}))
        fleet.wait_for_status(CLUSTER, lambda status: status.backup.last_backup_id, TIMEOUT)
        fleet.wait_until_ready(CLUSTER, timeout=TIMEOUT)
        lines = [measure_backup(experiment, number) for number in range(1, repeat_count + 1)]
        experiment.begin_phase("end")
        verdict = experiment.finish()
        click.echo("\n".join([verdict.describe(), *lines]))
        for number in range(1, repeat_count + 1):
            click.echo(measure_restore(fleet, f"copy{number}", checksums))
    sys.exit(not verdict.is_ok)


if __name__ == "__main__":
    main()
