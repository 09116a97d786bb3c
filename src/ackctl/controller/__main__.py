"""`python -m ackctl.controller CONFIG` runs a controller without loading the CLI."""

import sys
from pathlib import Path

from ackctl.controller.main import run_controller
from ackctl.store.interface import StoreError
from ackctl.transport.settings import SettingsError

if len(sys.argv) != 2:
    sys.exit("usage: python -m ackctl.controller CONFIG")
try:
    run_controller(Path(sys.argv[1]))
except (SettingsError, StoreError) as error:
    sys.exit(str(error))
