"""Lookup of the utilities that `scripts/install_tools.py` installs."""

import os
import shutil
from pathlib import Path

from ackctl.lab.tools import get_tools_directory

CHECKOUT = Path(__file__).resolve().parents[2]


def find_utility(name: str) -> str:
    path = shutil.which(name, path=os.pathsep.join([*os.get_exec_path(), str(get_tools_directory() / "bin")]))
    assert path, f"{name} is not installed; run scripts/install_tools.py"
    return path
