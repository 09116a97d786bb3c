"""Starts some relays of a chain from another program."""

import sys
from unittest import mock

from ackctl.agent.resources import relay_process
from ackctl.agent.resources.relay_process import ForkServer, RelayProcess


def replace_relay_program(monkeypatch, arguments, is_replaced, environment=()):
    """Run `python *arguments` for each relay whose settings satisfy `is_replaced`."""
    command = (
        "/usr/bin/env",
        *(f"{name}={value}" for name, value in environment),
        sys.executable,
        *arguments,
    )
    start_relay, fork_server = RelayProcess.start, ForkServer()

    def start_any_relay(relay, settings, *other_arguments):
        changes = {"RELAY_COMMAND": command, "_fork_server": fork_server}
        if not is_replaced(settings):
            return start_relay(relay, settings, *other_arguments)
        with mock.patch.multiple(relay_process, **changes):
            return start_relay(relay, settings, *other_arguments)

    monkeypatch.setattr(RelayProcess, "start", start_any_relay)
