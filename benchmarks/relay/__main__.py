"""Grow a cluster under load in each scenario with each law, and print one line for each run.

On MySQL the links are kernel queues, so prefix the command with `unshare -rn`.
"""

import argparse
import asyncio
import itertools
import os
import sys
from pathlib import Path
from unittest import mock

import msgspec
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import Client
from ackctl.controller.http.fingerprint import _convert_to_v1
from ackctl.lab.local import nodes
from benchmarks.deployment import Parameters
from benchmarks.relay.laws import LAWS, get_command
from benchmarks.relay.links import prepare_loopback
from benchmarks.relay.measurement import COLUMNS, SCENARIOS, measure_growth
from benchmarks.relay.runbook import measure_manual_growth

RUNBOOK = "runbook"


def omit_new_request_fields() -> None:
    """Release 0.2 rejects the fields that it does not know, also at their defaults."""
    call = Client.call
    Client.call = lambda client, route, request, **options: call(
        client,
        route,
        replace(request, clusters=_convert_to_v1(request.clusters)) if route is api.APPLY else request,
        **options,
    )


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.relay", description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--laws", nargs="+", choices=(*LAWS, RUNBOOK), default=LAWS[:1])
    parser.add_argument("--release", type=Path, help="run the src directory of release 0.2")
    parser.add_argument("--to", type=int, help="the final replica count, instead of the scenario's")
    parser.add_argument("--congestion-control", choices=("cubic", "bbr"), default="cubic")
    parser.add_argument(
        "--set", nargs="+", default=[], metavar="NAME=VALUE", help="see deployment.Parameters"
    )
    parser.add_argument("--timeline", action="store_true", help="also print the p99 of each second")
    arguments = parser.parse_args()
    parameters = msgspec.convert(dict(item.split("=") for item in arguments.set), Parameters, strict=False)
    if parameters.engine == "mysql":
        if arguments.release:
            parser.error("--release with engine=mysql would bypass the links; use benchmarks.mysql_hosts")
        prepare_loopback(arguments.congestion_control)
    checkout = Path(__file__).parents[2]
    os.environ["PYTHONPATH"] = f"{checkout / 'src'}:{checkout}"
    commands = {law: get_command(law, "ackctl") for law in arguments.laws}
    if arguments.release:
        omit_new_request_fields()
        commands = {
            "release": ("/usr/bin/env", f"PYTHONPATH={arguments.release.resolve()}", *nodes.ACKCTL_COMMAND)
        }
    print("scenario law", COLUMNS)
    failure_count = 0
    for name, law in itertools.product(arguments.scenarios, commands):
        scenario = SCENARIOS[name]._replace(final_replicas=arguments.to or SCENARIOS[name].final_replicas)
        if law == RUNBOOK:
            figures, is_correct = asyncio.run(measure_manual_growth(scenario, parameters))
        else:
            with mock.patch.object(nodes, "ACKCTL_COMMAND", commands[law]):
                figures, is_correct = measure_growth(scenario, parameters, arguments.timeline)
        print(name, law, figures, flush=True)
        failure_count += not is_correct
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
