"""The properties of the systemd units on which a safe shutdown depends, without systemd as PID 1."""

import configparser
import shlex
import subprocess

import pytest

from ackctl.engines.mysql.configuration.temporary_tablespaces import SHIPPED_MOUNT_POINT
from tests.support.programs import CHECKOUT


def read_unit(path):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read_string((CHECKOUT / "deploy" / path).read_text())
    return unit


def test_agent_exits_before_its_instances_stop_and_never_signals_them():
    agent = read_unit("systemd/ackctl-agent.service")
    assert "ackctl-instances.service" in agent["Unit"]["Requires"].split()
    assert "ackctl-instances.service" in agent["Unit"]["After"].split()
    assert agent["Service"]["KillMode"] == "process"
    assert agent["Service"]["OOMPolicy"] == "continue"


def test_agent_has_a_higher_priority_than_its_instances():
    service = read_unit("systemd/ackctl-agent.service")["Service"]
    assert service.getint("Nice") < 0
    # systemd applies the flag only together with a policy.
    assert service.getboolean("CPUSchedulingResetOnFork") and service["CPUSchedulingPolicy"] == "other"
    assert "CPUWeight" in service


def test_agent_waits_for_the_temporary_volume_but_does_not_need_it():
    name = "run-ackctl_tmp.mount"
    mount, agent = read_unit(f"systemd/{name}")["Mount"], read_unit("systemd/ackctl-agent.service")["Unit"]
    assert (mount["Where"], mount["Type"]) == (str(SHIPPED_MOUNT_POINT), "tmpfs")
    assert mount["Options"].startswith("size=")
    assert name in agent["Wants"].split() and name in agent["After"].split()
    assert name not in agent["Requires"]


def test_former_service_of_an_imported_server_stops_last_and_sends_no_sigterm():
    drop_in = read_unit("adoption/former-service.conf")
    assert "ackctl-instances.service" in drop_in["Unit"]["Before"].split()
    assert drop_in["Service"]["KillSignal"] == "SIGKILL"
    assert drop_in["Service"]["ExecStop"] == ""


@pytest.mark.parametrize("daemon", ["agent", "controller"])
def test_daemon_restarts_after_every_exit(daemon):
    unit = read_unit(f"systemd/ackctl-{daemon}.service")
    assert unit["Service"]["Restart"] == "always"
    assert unit["Unit"]["StartLimitIntervalSec"] == "0"
    assert "RestartPreventExitStatus" not in unit["Service"]


@pytest.mark.parametrize(
    ("service_result", "expected_arguments"),
    [
        ("success", ""),
        ("exit-code", "kill --signal=SIGKILL ackctl-agent.service\n"),
        ("timeout", "kill --signal=SIGKILL ackctl-agent.service\n"),
    ],
)
def test_failed_stop_kills_the_instances(tmp_path, service_result, expected_arguments):
    systemctl_mock = tmp_path / "systemctl"
    systemctl_mock.write_text('#!/bin/sh\necho "$@"\n')
    systemctl_mock.chmod(0o700)
    command = read_unit("systemd/ackctl-instances.service")["Service"]["ExecStopPost"]

    output = subprocess.check_output(
        shlex.split(command.lstrip("-+").replace("$$", "$")),
        env={"PATH": str(tmp_path), "SERVICE_RESULT": service_result},
        text=True,
    )

    assert output == expected_arguments
