"""An experiment under the production load, with the steps that the scenarios of `features.py` share."""

import asyncio
import contextlib
import json
import random
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from operator import methodcaller
from pathlib import Path

import asyncmy

from tests.independent.bucket import Bucket
from tests.independent.clients import SESSION_ERRORS, read_login_file
from tests.independent.experiment import Experiment, run_experiment
from tests.independent.fleet import ACKCTL, TIMEOUT, wait_until
from tests.independent.history import Interval
from tests.independent.instrumented_fleet import InstrumentedFleet, NoTargetError
from tests.independent.privileged_load import PrivilegedLoad
from tests.independent.production_load import ProductionLoad
from tests.independent.store_commands import apply_fleet_file

CLONE_SETTINGS = {
    "sim": 'max_clone_rate = "2700KiB/s"\nsim.data_size = "24MiB"\nsim.sync_before_ack = false\n',
    # The lab sets this capacity only at its start. A later `apply` without it gives each server 2 GB of redo.
    "mysql": 'max_clone_rate = "8MiB/s"\nmysql.options.innodb_redo_log_capacity = "32M"\n',
}
ENCRYPTION_SETTING = "mysql.encryption = true\n"
LOG_OPTIONS = {"log_bin": "binlog", "relay_log": "relay", "innodb_log_group_home_dir": ""}
PROCESS_FAULTS = ["kill", "pause", "kill_agent", "pause_agent", "pause_host", "power_loss"]
NETWORK_FAULTS = ["partition", "partition_inbound", "partition_outbound", "reset", "half_open"]
CONTROLLER_FAULTS = ["kill_controller", "pause_controller"]


class FeatureRun:
    recovery_timeout = 300  # A clone can be paced down to 1/64 of its cap.
    bucket: Bucket  # Set by `enable_backups`.

    def __init__(
        self, experiment: Experiment, seed: int, settings: str = "", log_volumes: Sequence[Path] = ()
    ) -> None:
        self.settings = settings
        self.is_encrypted = ENCRYPTION_SETTING in settings
        self.log_volumes = log_volumes
        self.experiment = experiment
        self.fleet = experiment.fleet
        self.history = experiment.history
        self.random = random.Random(seed)
        self.has_random_faults = False
        self.counts: Counter[str] = Counter()
        self.open_exemptions: list[Interval] = []

    def log(self, message: str) -> None:
        print(f"{time.time():.3f} {message}", flush=True)

    def count(self, name: str) -> None:
        """Record that the run has reached a case, for the report of its coverage."""
        self.counts[name] += 1
        self.log(name)

    def summarize(self) -> dict[str, int]:
        history = self.history
        outcomes = Counter(f"{write.outcome} writes" for write in history.writes)
        return {
            **self.counts,
            **outcomes,
            "transfers": sum(
                write.outcome == "acknowledged" for write in history.writes if write.account_versions
            ),
            "reads": len(history.reads),
            "reads from a primary": sum(read.is_from_primary for read in history.reads),
            "snapshots": len(history.snapshots),
        }

    def run_slow_command(self, *arguments: str) -> subprocess.CompletedProcess:
        """Run `ackctl` with the default `request_timeout`, and accept any exit code."""
        command = [ACKCTL, *arguments, "--config", self.fleet.directory / "client.toml"]
        return subprocess.run(command, capture_output=True, text=True, timeout=self.recovery_timeout)

    def format_settings(self, overrides: dict[str, object]) -> str:
        """Return `settings` with the lab's small buffers and `overrides`, in which None removes a key."""
        options = self.history.statuses[0]["spec"].get("mysql", {}).get("options", {})
        values = {f"mysql.options.{name}": json.dumps(value) for name, value in options.items()}
        values |= dict(line.split(" = ", 1) for line in self.settings.splitlines())
        values |= {key: json.dumps(value) for key, value in overrides.items()}
        return "".join(f"{key} = {value}\n" for key, value in values.items() if value != "null")

    def declare_settings(self, overrides: dict[str, object] | None = None, tables: str = "") -> None:
        apply_fleet_file(self.experiment, [], self.format_settings(overrides or {}) + tables)

    def list_instances(self) -> dict[str, dict]:
        return {instance["name"]: instance for instance in self.history.statuses[-1]["instances"]}

    def get_instance_directory(self, name: str, host: str | None = None) -> Path:
        host = host or self.list_instances()[name]["host"]
        return self.fleet.directory / "nodes" / host / "state" / "instances" / name

    def read_root_login(self, name: str) -> dict[str, str]:
        return read_login_file(self.get_instance_directory(name) / "run" / "superuser.cnf")

    def call_as_root(self, name: str, operation: Callable, login: dict[str, str] | None = None):
        """Run the coroutine function `operation` on the cursor of a new session."""
        login = login or self.read_root_login(name)

        async def run_operation():
            async with asyncmy.connect(
                user=login["user"], password=login["password"], unix_socket=login["socket"], autocommit=True
            ) as connection:
                return await operation(connection.cursor())

        return asyncio.run(asyncio.wait_for(run_operation(), TIMEOUT))

    def query_as_root(self, name: str, statement: str, login: dict[str, str] | None = None) -> tuple:
        async def run_query(cursor) -> tuple:
            await cursor.execute(statement)
            return await cursor.fetchall()

        return self.call_as_root(name, run_query, login)

    def list_events(self, kind: str, start: float) -> list[dict]:
        return [
            event for event in self.fleet.get_events() if event["kind"] == kind and event["time"] >= start
        ]

    def inject(self, fault: str, name: str) -> None:
        """Inject a fault of the lists above into the instance `name`, its host or its controller."""
        if name not in (instances := self.list_instances()):
            return
        host, controller = instances[name]["host"], self.history.statuses[-1]["controller"] or "controller-1"
        kind, targets, options = {
            "kill_agent": ("kill", [host], {}),
            "pause_agent": ("pause", [host], {}),
            "pause_host": ("pause", [host, name], {}),
            "power_loss": ("power_loss", [host], {}),
            "partition_inbound": ("partition", [host], {"direction": "inbound"}),
            "partition_outbound": ("partition", [host], {"direction": "outbound"}),
            "kill_controller": ("kill", [controller], {}),
            "pause_controller": ("pause", [controller], {}),
        }.get(fault, (fault, [name], {}))
        self.log(f"inject {fault} into {name} on {host}")
        if fault in ("pause", "pause_host", "pause_agent", "kill_agent"):
            self.open_exemptions.append(Interval(time.time(), float("inf")))
            self.history.lease_exemptions.append((self.open_exemptions[-1], name))
        try:
            self.fleet.inject(kind, *targets, **options)
        except NoTargetError:
            return  # The instance has no process yet.
        self.counts["faults"] += 1
        if fault in ("kill", "power_loss", "lose_host", "wipe"):
            self.history.crashes.append((time.time(), name))

    def inject_random_faults(self, *names: str, allows_power_loss: bool = True) -> None:
        """Inject one to three faults near `names` and the primary. At most one of them loses data."""
        if not self.has_random_faults:
            return
        faults = PROCESS_FAULTS + NETWORK_FAULTS + CONTROLLER_FAULTS + ["kill"]
        if not allows_power_loss:
            faults.remove("power_loss")
        for fault in self.random.sample(faults, self.random.randint(1, 3)):
            time.sleep(self.random.choice([0, 0.05, 0.3, 1]))
            self.inject(fault, self.random.choice([*names, self.history.statuses[-1]["primary"]]))
        time.sleep(self.random.choice([0.3, 2, 5, 8]))

    def heal(self) -> None:
        self.log("heal")
        self.experiment.heal()
        while self.open_exemptions:
            self.open_exemptions.pop().end = time.time() + 1

    def recover(self) -> dict:
        self.heal()
        self.experiment.wait_for_commits()
        # The watched status costs no process, but can be older than the last command.
        deadline = time.monotonic() + self.recovery_timeout
        wait_until(
            lambda: self.history.statuses[-1]["state"] == "ready", "state is ready", self.recovery_timeout
        )
        return self.experiment.wait_until_ready(max(TIMEOUT, deadline - time.monotonic()))

    @contextlib.contextmanager
    def expect_known_outcomes(self) -> Iterator[None]:
        with self.experiment.record_interval(
            (lambda interval: None) if self.has_random_faults else self.history.planned_intervals.append
        ):
            yield

    def leave_only_holder(self, name: str) -> None:
        """Commit on exactly K replicas, one of them `name`, and wipe every other copy of those commits."""
        primary, replicas = self.experiment.get_members()
        if not self.has_random_faults or name not in replicas or self.random.random() < 0.4:
            return
        self.count("only holder")
        others = [replica for replica in self.random.sample(replicas, len(replicas)) if replica != name]
        acker_count = self.history.declared_spec["ack_count"] - 1
        self.fleet.inject("partition", *others[acker_count:], peers=primary)
        self.experiment.wait_for_commits(30)
        wiped_names = [primary, *others[:acker_count]]
        self.fleet.inject("wipe", *wiped_names)
        self.history.crashes += [(time.time(), wiped_name) for wiped_name in wiped_names]
        self.fleet.inject("reset", *others[acker_count:], peers=primary)
        self.recover()

    def audit_copies(self, *names: str) -> None:
        """Compare whole copies with the acknowledged writes, because a later step may remove them."""
        commits, start = self.experiment.load.acknowledged_writes, time.time()
        writes = list(commits)
        marker = wait_until(lambda: commits[-1].start > start and commits[-1], "a later write commits")

        async def read_after_marker(session):
            while not await session.read_rows([marker.key]):
                await asyncio.sleep(0.05)
            return await session.read_rows([write.key for write in writes])

        for name in names:
            deadline = time.monotonic() + TIMEOUT
            while name in self.list_instances():
                try:
                    rows = self.experiment.call_instance(name, read_after_marker)
                except SESSION_ERRORS:
                    assert time.monotonic() < deadline, f"{name} served no audit for {TIMEOUT} s"
                    time.sleep(0.2)
                    continue
                missing_writes = [write for write in writes if rows.get(write.key) != write.value]
                assert not missing_writes, f"{name} lacks {len(missing_writes)} writes: {missing_writes[:3]}"
                self.counts["audited rows"] += len(writes)
                break

    def compare_checksums(self) -> None:
        """Pause the load until every table has one checksum on all members."""
        checksums = {}

        def has_equal_checksums() -> bool:
            checksums.clear()
            with contextlib.suppress(*SESSION_ERRORS):
                for name in self.list_instances():
                    checksums[name] = self.experiment.call_instance(name, methodcaller("read_checksums"))
                return len(set(checksums.values())) == 1
            return False

        self.experiment.load.is_paused = True
        try:
            wait_until(has_equal_checksums, "all members have equal checksums", self.recovery_timeout)
        except AssertionError as error:
            raise AssertionError(f"{error}: {checksums}") from None
        finally:
            self.experiment.load.is_paused = False
        self.counts["compared copies"] += len(checksums)


@contextlib.contextmanager
def start_feature_run(
    directory: Path,
    engine: str,
    *,
    seed: int = 0,
    is_encrypted: bool = False,
    has_log_volumes: bool = False,
    has_privileged_load: bool = False,
    **options,
) -> Iterator[FeatureRun]:
    settings = CLONE_SETTINGS[engine] + (ENCRYPTION_SETTING if is_encrypted else "")
    log_volumes = [directory.absolute() / option for option in LOG_OPTIONS if has_log_volumes]
    for volume in log_volumes:
        volume.mkdir()
        path = volume / LOG_OPTIONS[volume.name]
        settings += f'mysql.options.{volume.name} = "{path}"\n'
    load_type = (
        partial(PrivilegedLoad, fleet_directory=directory / "fleet")
        if has_privileged_load
        else ProductionLoad
    )
    with run_experiment(
        directory,
        engine,
        seed=seed,
        settings=settings,
        fleet_type=InstrumentedFleet,
        load_type=load_type,
        **options,
    ) as experiment:
        yield FeatureRun(experiment, seed, settings, log_volumes)
