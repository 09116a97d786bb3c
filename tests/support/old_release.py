"""Runs the code of a release from this repository's history."""

import os
import subprocess
import sys
from pathlib import Path
from unittest import mock

from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.processes import is_process_alive
from ackctl.lab.waiting import wait_until

RELEASE_COMMITS = {1: "f8b3790", 2: "ce01863", 3: "82f6450", 4: "d77f6bb0"}
"""By the format version that the release wrote."""
REPOSITORY = Path(__file__).parents[2]


class OldRelease:
    def __init__(self, directory, format_version):
        commit = RELEASE_COMMITS[format_version]
        archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=REPOSITORY)
        subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
        self.environment = {"PYTHONPATH": str(directory / "src")}
        self.environment["ACKCTL_TOOLS"] = os.environ.get("ACKCTL_TOOLS", str(REPOSITORY / ".tools"))
        assert self.run_script("import ackctl; print(ackctl.__file__)").startswith(str(directory))

    def run_script(self, script):
        """Return the standard output."""
        return subprocess.check_output(
            [sys.executable, "-c", script], env=os.environ | self.environment, text=True
        )

    def start_fleet(self, directory, fleet_file, **options):
        """Return a ready fleet whose every file and process is the old release's."""
        self.run_script(
            "from pathlib import Path\n"
            "from ackctl.lab.fleet import FleetOptions, LocalFleet\n"
            f"options = FleetOptions(records_evidence=True, **{options!r})\n"
            f"LocalFleet.start(Path({str(directory)!r}), {fleet_file!r}, options)"
        )
        return LocalFleet.open(directory)

    def declare_fleet(self, fleet, fleet_file):
        self.run_script(
            "from pathlib import Path\n"
            "from ackctl.lab.fleet import LocalFleet\n"
            f"LocalFleet.launch(Path({str(fleet.directory)!r}), {fleet_file!r})"
        )

    def run_command(self, fleet, *arguments):
        with mock.patch.dict(os.environ, self.environment):
            return fleet.run_command(*arguments)


def upgrade_process(fleet, name):
    """Restart a controller or agent with the current code, as systemd would."""
    if process := fleet.find_process(name):
        process.terminate()
        wait_until(lambda: not is_process_alive(process), f"the exit of {name}")
    fleet.start_process(name)
