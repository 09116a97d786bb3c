"""The `ackctl` program against a local fleet."""

import json
import os
import pty
import select
import signal
import subprocess
import sys
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest

from ackctl.api.client import read_client_settings
from ackctl.transport.headers import create_headers
from tests.support.fleet_files import format_fleet_file

ACKCTL = [sys.executable, "-m", "ackctl"]


def run_ackctl(*arguments, environment=None, text=""):
    """Run without a fleet, unless `environment` names one."""
    inherited = {name: value for name, value in os.environ.items() if name != "ACKCTL_CONFIG"}
    return subprocess.run(
        [*ACKCTL, *arguments], env=inherited | (environment or {}), input=text, capture_output=True, text=True
    )


@contextmanager
def open_terminal(fleet, *arguments):
    """Run on a pseudo-terminal. Yield a function that reads until its argument has been printed."""
    reader, writer = pty.openpty()
    environment = fleet.environment | {"TERM": "xterm", "COLUMNS": "200"}
    process = subprocess.Popen([*ACKCTL, *arguments], env=environment, stdout=writer, stderr=writer)
    os.close(writer)

    def read_until(text):
        output = b""
        while text.encode() not in output:
            assert select.select([reader], [], [], 120)[0], output
            output += os.read(reader, 65536)

    try:
        yield read_until
    finally:
        process.send_signal(signal.SIGKILL)
        process.wait()
        os.close(reader)


@pytest.mark.parametrize(
    ("arguments", "text", "message"),
    [
        (["stauts"], "", "'status'"),
        (["status"], "", "pass --config FILE or set ACKCTL_CONFIG"),
        (["--config", "absent.toml", "status"], "", "absent.toml"),
        (["validate", "absent.toml"], "", "absent.toml: cannot read the fleet file"),
        (["apply", "-"], format_fleet_file(ack_floor=3), "payments: replicas=2 is below ack_floor=3"),
        (["apply", "-", "--expected-generation", "ads=1"], format_fleet_file(), "expected CLUSTER=N"),
        (["apply", "-"], "", "declares no cluster"),
        (["resize", "payments"], "", "resize needs at least one of"),
        (["resize", "payments", "--replicas", "3", "--timeout", "5"], "", "--timeout needs --wait"),
        (["throttle", "payments"], "", "throttle needs exactly one of"),
        (["throttle", "payments", "--suspend", "--rate", "0B/s"], "", "throttle needs exactly one of"),
        (["throttle", "payments", "--rate", "fast"], "", "expected a rate in bytes per second"),
        (["wait", "--timeout", "soon"], "", "'soon' is neither"),
    ],
)
def test_invalid_input_exits_with_code_2(arguments, text, message):
    result = run_ackctl(*arguments, text=text)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr


def test_client_commands_import_no_server_library():
    imports = run_ackctl("status", environment={"PYTHONPROFILEIMPORTTIME": "1"}).stderr
    modules = {line.rpartition("|")[2].strip() for line in imports.splitlines()}
    assert "click" in modules
    assert not modules & {"aiohttp", "asyncio", "cryptography", "numpy", "pydantic", "rich"}


def test_plan_changes_nothing_and_matches_the_resize(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(), host_count=6)
    (path := tmp_path / "fleet.toml").write_text(format_fleet_file(replicas=4, ack_count=2))
    assert "raise ack_count to 2" in fleet.run_command("plan", str(path)).stdout
    (plan,) = json.loads(fleet.run_command("plan", str(path), "--json").stdout)["plan"]["clusters"]
    blocked = fleet.run_command("resize", "payments", "--replicas", "8", "--dry-run", check=False)
    assert (blocked.returncode, "blocked: payments: no reachable host" in blocked.stdout) == (1, True)
    assert fleet.get_status("payments").generation == 1

    event_count = len(fleet.get_events("payments"))
    assert "payments is ready" in fleet.run_command("apply", str(path), "--wait").stdout
    (status,) = json.loads(fleet.run_command("status", "--json").stdout)["clusters"]
    assert (status["ack_count"], [instance["host"] for instance in status["instances"][3:]]) == (
        2,
        plan["hosts"],
    )
    kinds = {step["kind"] for step in plan["steps"]}
    executed_kinds = [
        event.kind for event in fleet.get_events("payments")[event_count:] if event.kind in kinds
    ]
    assert sorted(executed_kinds) == sorted(step["kind"] for step in plan["steps"])


def test_selectors_generations_and_exit_codes(start_fleet):
    fleet = start_fleet(format_fleet_file("orders-1", "orders-2", "orders-3", "payments"), host_count=4)
    fleet.run_command("pause", "orders-[23]")
    summary, _, *rows = fleet.run_command("status").stdout.splitlines()
    assert summary == "4 clusters: 2 paused, 2 ready"
    assert [row.split()[0] for row in rows] == ["orders-2", "orders-3", "orders-1", "payments"]
    assert "ackctl resume orders-2" in rows[0]
    fleet.run_command("wait", "payments")
    for arguments, exit_code, message in [
        ("wait orders-* --timeout 0.1", 1, "orders-2 is paused"),
        ("status payment", 2, "did you mean 'payments'?"),
        ("resume", 2, "needs clusters or labels"),
        ("resize payments --ack-count 3", 2, "ack_count=3 is above replicas=2"),
        ("resize payments --ack-count 2 --expected-generation 7", 1, "generation=1 differs"),
    ]:
        result = fleet.run_command(*arguments.split(), check=False)
        assert (result.returncode, message in result.stderr) == (exit_code, True), result.stderr
    assert [status.generation for status in fleet.get_statuses()] == [1] * 4

    words = {"_ACKCTL_COMPLETE": "bash_complete", "COMP_WORDS": "ackctl resize pay", "COMP_CWORD": "2"}
    assert run_ackctl(environment=fleet.environment | words).stdout == "plain,payments\n"
    assert "_ACKCTL_COMPLETE" in run_ackctl("completion", "bash").stdout


def test_watch_and_follow_continue_after_a_controller_restart(start_fleet):
    fleet = start_fleet(format_fleet_file(), host_count=4)
    with (
        open_terminal(fleet, "status", "--watch") as read_status,
        open_terminal(fleet, "events", "-f") as read_events,
    ):
        read_status("payments-3")
        read_events("generation 1 is complete")
        fleet.kill_nodes(fleet.layout.get_nodes("controller"))
        fleet.start_process("controller-1")
        fleet.run_command("resize", "payments", "--remove", "payments-3", "--wait")
        read_status("replicas=1")
        read_events("is applied on payments-1, payments-2")


def test_no_output_log_or_process_argument_contains_a_secret(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(), host_count=4)
    settings = read_client_settings(fleet.launcher.client_config_path)
    commands = ["resize payments --replicas 3 --dry-run --json", "replace payments payments-1 --wait"]
    commands += ["status --json", "events --json", "hosts --json"]
    results = [fleet.run_command(*command.split()) for command in commands]
    texts = [result.stdout + result.stderr for result in results]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for path, expected in (
        ("metrics", 'ackctl_cluster_write_gate_open{cluster="payments"} 1'),
        ("", "<title>ackctl"),
    ):
        request = urllib.request.Request(
            f"http://{settings.controllers[0]}/{path}", headers=create_headers(settings.security)
        )
        with opener.open(request) as response:
            texts.append(response.read().decode())
        assert expected in texts[-1]
    logs = [
        path.read_text(errors="replace")
        for path in fleet.directory.rglob("*.log")
        if "data" not in path.parts
    ]
    assert any("promote" in log for log in logs)
    texts += [*logs, *(" ".join(psutil.Process(entry.pid).cmdline()) for entry in fleet.list_processes())]

    controller_config = psutil.Process(fleet.find_process("controller-1").pid).cmdline()[-1]
    fleet.run_command("store", "backup", str(tmp_path / "backup"), "--config", controller_config)
    record = json.loads((tmp_path / "backup").read_text())["values"]["clusters/payments"]["record"]
    for secret in (record["cluster_secret"], Path(settings.security.token_file).read_text().strip()):
        assert not any(secret in text for text in texts)
