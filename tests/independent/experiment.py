"""A fleet under recorded load, with faults, and the checks at its end."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from tests.independent.checks import find_violations
from tests.independent.clients import SESSION_ERRORS, MysqlSession, SimSession
from tests.independent.fleet import ACKCTL, CLUSTER, TIMEOUT, Fleet, wait_until
from tests.independent.history import History, Interval, Write
from tests.independent.load import Load

COMMIT_STEP = 1000
READY_TIMEOUT = 2 * TIMEOUT
"""The removal of a former primary alone waits 60 s, the default drain_timeout, for the load's connections."""


class Experiment:
    def __init__(self, fleet: Fleet, engine: str, seed: int, load_type: type[Load]) -> None:
        self.engine = engine
        self.fleet = fleet
        self.history = History()
        self.load = load_type(self.history, self.create_session, seed)
        self.killed_daemons: list[str] = []
        self.expected_violations: set[str] = set()

    def create_session(self, address: str):
        if self.engine == "sim":
            return SimSession(address)
        return MysqlSession(address, self.fleet.get_mysql_account())

    def call_instance(self, name: str, operation: Callable):
        instances = self.history.statuses[-1]["instances"]
        address = next((instance["address"] for instance in instances if instance["name"] == name), "")
        if not address:
            raise ConnectionError(f"the status has no address for {name}")
        return self.call_address(address, operation)

    def call_address(self, address: str, operation: Callable):
        """Run the coroutine function `operation` on a new session."""

        async def run_operation():
            session = self.create_session(address)
            try:
                await session.connect()
                return await operation(session)
            finally:
                await session.close()

        return asyncio.run(asyncio.wait_for(run_operation(), TIMEOUT))

    @contextlib.contextmanager
    def watch_status(self) -> Iterator[None]:
        command = [ACKCTL, "status", CLUSTER, "--json", "--watch", "--config", str(self.fleet.config_file)]
        start_watcher = partial(subprocess.Popen, command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        watchers, stop_event = [start_watcher()], threading.Event()

        def record_statuses() -> None:
            """The command exits while an empty store lacks the cluster."""
            while True:
                with watchers[-1] as watcher:
                    for line in watcher.stdout:
                        if line.endswith(b"\n"):
                            self.history.statuses += json.loads(line).get("clusters", [])
                if stop_event.wait(0.5):
                    return
                watchers.append(start_watcher())

        thread = threading.Thread(target=record_statuses)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            while thread.is_alive():
                watchers[-1].kill()
                thread.join(0.1)

    def get_status(self) -> dict:
        status = self.fleet.get_status()
        self.history.statuses.append(status)
        return status

    def wait_for_status(
        self, predicate: Callable[[dict], object], description: str, timeout: float = TIMEOUT
    ) -> dict:
        return wait_until(
            lambda: status if predicate(status := self.get_status()) else None, description, timeout
        )

    def wait_until_ready(self, timeout: float = READY_TIMEOUT) -> dict:
        """Wait for commits first, so that a status from before the last fault does not count."""
        self.wait_for_commits()
        status = self.wait_for_status(lambda status: status["state"] == "ready", "state is ready", timeout)
        self.history.floors.append((time.time(), self.history.declared_spec["ack_floor"]))
        return status

    def wait_for_commits(self, commit_count: int = 100) -> None:
        """The timeout applies to each `COMMIT_STEP`, so it does not depend on `commit_count`."""
        commits = self.load.acknowledged_writes
        expected_count = len(commits) + commit_count
        while len(commits) < expected_count:
            count = min(expected_count, len(commits) + COMMIT_STEP)
            wait_until(lambda count=count: len(commits) >= count, f"{commit_count} commits")

    def get_members(self) -> tuple[str, list[str]]:
        """Return the primary and the replicas."""
        status = self.get_status()
        names = sorted(instance["name"] for instance in status["instances"])
        return status["primary"], [name for name in names if name != status["primary"]]

    def resize(self, remove: str | None = None, **spec: int) -> None:
        if spec.get("ack_floor", 8) < self.history.floors[-1][1]:
            self.history.floors.append((time.time(), spec["ack_floor"]))
        options = [f"--{key.replace('_', '-')}={value}" for key, value in spec.items()]
        if remove:
            options.append(f"--remove={remove}")
            self.history.declared_spec["replicas"] -= 1
        self.history.declared_spec.update(spec)
        self.fleet.run_command("resize", CLUSTER, *options)

    def kill(self, *names: str) -> None:
        """Agents restart killed instances; `heal` restarts the other processes."""
        entries = self.fleet.find_processes(*names)
        self.kill_entries([entries[name] for name in names])

    def kill_entries(self, entries: list[dict]) -> None:
        self.fleet.kill_entries(entries)
        for entry in entries:
            if entry["kind"] == "instance":
                self.history.crashes.append((time.time(), entry["name"]))
            else:
                self.killed_daemons.append(entry["name"])

    def wipe(self, *names: str, old_data: Path | None = None) -> None:
        """Crash the instances together, and leave their data directories empty or as in `old_data`."""
        entries = self.fleet.find_processes(*names)
        assert all(Path(entries[name]["data_directory"]).exists() for name in names), entries
        self.wipe_entries(entries, *names, old_data=old_data)

    def wipe_entries(self, entries: dict[str, dict], *names: str, old_data: Path | None = None) -> None:
        """A removal can have stopped or deleted an instance since `entries` was listed."""
        hosts = [entries[name]["host"] for name in names]
        running_hosts = [
            host for host in hosts if host in entries and host not in self.fleet.suspended_processes
        ]
        for host in running_hosts:
            self.fleet.suspend_entry(entries[host])
        self.kill_entries([entries[name] for name in names])
        for name in names:
            data_directory = Path(entries[name]["data_directory"])
            assert data_directory.is_relative_to(self.fleet.directory)
            if not data_directory.exists():
                continue
            shutil.rmtree(data_directory)
            if old_data:
                shutil.copytree(old_data, data_directory)
            else:
                data_directory.mkdir()
        self.fleet.resume(*running_hosts)

    def start_daemon(self, name: str) -> None:
        self.killed_daemons.remove(name)
        self.fleet.run_local("start", name)

    def heal(self) -> None:
        self.fleet.heal()
        while self.killed_daemons:
            self.fleet.run_local("start", self.killed_daemons.pop())

    @contextlib.contextmanager
    def record_interval(self, append: Callable[[Interval], None]) -> Iterator[None]:
        start = time.time()
        yield
        append(Interval(start, time.time()))

    def read_final_rows(self) -> bool:
        """Read all instances after a last write has reached them. Return False if one is unavailable."""
        status = self.wait_for_status(lambda status: status["state"] == "ready", "state is ready")
        last_write = Write(f"key-{len(self.history.writes)}", "last", status["primary"], time.time())
        self.history.writes.append(last_write)
        keys = [write.key for write in self.history.writes]

        async def read_after_last_write(session):
            while not await session.read_rows([last_write.key]):
                await asyncio.sleep(0.02)
            return await session.read_rows(keys)

        try:
            self.call_instance(status["primary"], lambda session: session.send_write(last_write))
            last_write.end = time.time()
            if last_write.outcome != "acknowledged":
                return False
            self.history.final_rows = {
                instance["name"]: self.call_instance(instance["name"], read_after_last_write)
                for instance in status["instances"]
            }
            self.history.final_accounts = {
                name: self.call_instance(name, lambda session: session.read_accounts())
                for name in self.history.final_rows
            }
        except SESSION_ERRORS:
            return False
        self.history.final_status = status
        return True

    def record_events(self) -> None:
        """Keep the events that a loss of the store has removed since the last call."""
        events = {
            (item["time"], item["message"]): item for item in self.history.events + self.fleet.get_events()
        }
        self.history.events = sorted(events.values(), key=lambda event: event["time"])

    def verify(self) -> None:
        self.heal()
        self.wait_until_ready()
        self.load.stop()
        wait_until(self.read_final_rows, "every instance serves the last write")
        self.record_events()
        assert self.history.primary_samples and self.history.reads
        violations = find_violations(self.history)
        assert violations.keys() <= self.expected_violations, json.dumps(violations, indent=2)

    def print_diagnostics(self) -> None:
        print("last status:", self.history.statuses[-1:])
        print("crashes:", self.history.crashes)
        with contextlib.suppress(AssertionError):
            self.heal()
            for event in self.fleet.get_events():
                print(f"{event['time']:.3f} {event['actor']} {event['kind']}: {event['message']}")


@contextlib.contextmanager
def run_experiment(
    directory: Path,
    engine: str,
    *,
    replicas: int,
    ack_count: int = 1,
    ack_floor: int = 1,
    settings: str = "",
    controller_count: int = 1,
    seed: int = 0,
    fleet_type: type[Fleet] = Fleet,
    load_type: type[Load] = Load,
) -> Iterator[Experiment]:
    """Yield a loaded cluster. On exit, heal every fault, check the history and stop the fleet."""
    experiment = Experiment(fleet_type(directory), engine, seed, load_type)
    spec = {"replicas": replicas, "ack_count": ack_count, "ack_floor": ack_floor}
    spec_text = "".join(f"{key} = {value}\n" for key, value in spec.items())
    experiment.history.declared_spec = spec
    experiment.history.floors.append((0, ack_floor))
    with contextlib.ExitStack() as stack:
        stack.callback(experiment.fleet.stop)
        experiment.fleet.start(
            f'[clusters.{CLUSTER}]\nengine = "{engine}"\n{spec_text}{settings}\n',
            controller_count,
        )
        primary, _ = experiment.get_members()
        experiment.call_instance(primary, lambda session: session.create_table())
        stack.enter_context(experiment.watch_status())
        stack.callback(experiment.load.stop)
        experiment.load.start()
        try:
            experiment.wait_for_commits()
            yield experiment
            experiment.verify()
        except BaseException:
            experiment.print_diagnostics()
            raise
    shutil.rmtree(experiment.fleet.directory)
