"""A local fleet. After its launch, only the `ackctl` program, signals and its own files drive it."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

import psutil

from ackctl.engines.process_exit import has_process_exited
from ackctl.lab.fleet import FleetOptions, LocalFleet

ACKCTL = str(Path(sys.executable).with_name("ackctl"))
CLUSTER = os.environ.get("INDEPENDENT_CLUSTER", "ledger")
HOST_COUNT = 8
TIMEOUT = 120


def wait_until(condition: Callable, description: str, timeout: float = TIMEOUT):
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s: {description}"
        time.sleep(0.02)
    return result


def is_suspended(process: psutil.Process) -> bool:
    try:
        stat_files = Path(f"/proc/{process.pid}/task").glob("*/stat")
        return all(path.read_text().rpartition(") ")[2][0] in "TZ" for path in stat_files)
    except OSError:
        return False  # A thread has exited during the scan.


class Fleet:
    def __init__(self, directory: Path) -> None:
        self.directory = directory / "fleet"
        self.fleet_file = directory / "fleet.toml"
        self.config_file = directory / "client.toml"
        self.seen_processes: set[psutil.Process] = set()
        self.suspended_processes: dict[str, psutil.Process] = {}

    def start(self, fleet_text: str, controller_count: int) -> None:
        self.fleet_file.write_text(fleet_text)
        self.start_processes(controller_count)
        # A short request_timeout moves the CLI past a suspended controller.
        self.config_file.write_text(
            "request_timeout = 5\nretry_timeout = 60\n" + (self.directory / "client.toml").read_text()
        )

    def start_processes(self, controller_count: int) -> None:
        """On 127.0.0.1, which `local up` would choose, another fleet can take the port of a killed daemon."""
        options = FleetOptions(host_count=HOST_COUNT, controller_count=controller_count, has_own_subnet=True)
        LocalFleet.launch(self.directory, self.fleet_file.read_text(), options)
        self.run_local("up", str(self.fleet_file))

    def stop(self) -> None:
        if not self.directory.exists():
            return
        try:
            self.list_processes()
        finally:
            self.run_local("down")
        wait_until(lambda: all(map(has_process_exited, self.seen_processes)), "local down ends every process")

    def run_local(self, *arguments: str) -> str:
        command = [ACKCTL, "local", *arguments, "--dir", str(self.directory)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        assert result.returncode == 0, result
        return result.stdout

    def run_command(self, *arguments: str, exit_code: int = 0) -> subprocess.CompletedProcess:
        command = [ACKCTL, *arguments, "--config", str(self.config_file)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        assert result.returncode == exit_code, result
        return result

    def get_status(self, cluster: str = CLUSTER) -> dict:
        return json.loads(self.run_command("status", cluster, "--json").stdout)["clusters"][0]

    def get_events(self) -> list[dict]:
        return json.loads(self.run_command("events", CLUSTER, "--json", "--limit", "10000").stdout)["events"]

    def get_mysql_account(self) -> dict[str, str]:
        return tomllib.loads(self.config_file.read_text())["mysql"]

    def list_processes(self) -> dict[str, dict]:
        entries = {}
        for entry in json.loads(self.run_local("ps", "--json")):
            with contextlib.suppress(psutil.NoSuchProcess):
                entries[entry["name"]] = entry | {"process": psutil.Process(entry["pid"])}
        self.seen_processes.update(entry["process"] for entry in entries.values())
        return entries

    def find_processes(self, *names: str) -> dict[str, dict]:
        def list_if_complete():
            entries = self.list_processes()
            return entries if entries.keys() >= set(names) else None

        return wait_until(list_if_complete, f"local ps lists {names}")

    def suspend(self, *names: str) -> None:
        entries = self.find_processes(*names)
        for name in names:
            self.suspend_entry(entries[name])

    def suspend_entry(self, entry: dict) -> None:
        process = self.suspended_processes[entry["name"]] = entry["process"]
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()
        wait_until(lambda: is_suspended(process), f"{entry['name']} is suspended")

    def resume(self, *names: str) -> None:
        for name in names:
            with contextlib.suppress(psutil.NoSuchProcess):
                self.suspended_processes.pop(name).resume()

    def heal(self) -> None:
        self.resume(*self.suspended_processes)

    def kill_entries(self, entries: list[dict]) -> None:
        for entry in entries:
            with contextlib.suppress(psutil.NoSuchProcess):
                entry["process"].kill()
            self.suspended_processes.pop(entry["name"], None)
        wait_until(
            lambda: all(has_process_exited(entry["process"]) for entry in entries), "killed processes exit"
        )

    def copy_data(self, name: str, output_directory: Path) -> None:
        """Make a crash-consistent copy of an instance's data directory."""
        entry = self.find_processes(name)[name]
        self.suspend_entry(entry)
        shutil.copytree(entry["data_directory"], output_directory)
        self.resume(name)
