"""`python -m ackctl.agent [--stop-instances] CONFIG`, which does not load the command-line client."""

import argparse

from ackctl.agent.main import run_agent, stop_instances
from ackctl.transport.settings import SettingsError

parser = argparse.ArgumentParser(prog="python -m ackctl.agent")
parser.add_argument("config", help="the agent's settings file")
parser.add_argument(
    "--stop-instances", action="store_true", help="close every gate, stop every instance and exit"
)
arguments = parser.parse_args()
try:
    (stop_instances if arguments.stop_instances else run_agent)(arguments.config)
except SettingsError as error:
    parser.exit(2, f"{error}\n")
