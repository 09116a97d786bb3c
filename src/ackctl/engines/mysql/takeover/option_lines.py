"""Reads the options of a foreign server as they are written. Not every option is a system variable."""

import os
import re
import subprocess

import psutil

from ackctl.config.mysql_options import normalize_option_name
from ackctl.engines.interface import EngineError

_FILE_ARGUMENTS = ("--defaults-file", "--defaults-extra-file")
_ARGUMENT_SEPARATOR = re.compile(r" (?=--[A-Za-z])")
_MASKED_LINE = "--password=*****"
"""Stands for any option whose name begins with `password`. Each is a variable, which the server reports."""


def read_option_lines(process: psutil.Process) -> list[tuple[str, str]]:
    """The server's own program resolves the search path, the includes, the groups and the quoting."""
    environment = process.environ()
    file_arguments, arguments = [], []
    for argument in process.cmdline():
        name, _, value = argument.partition("=")
        if name in _FILE_ARGUMENTS:
            file_arguments.append(f"{name}={os.path.join(environment.get('PWD', '/'), value)}")
        elif name == "--no-defaults":
            file_arguments.append(name)
        elif argument.startswith("--"):
            arguments.append(argument)
        elif arguments and "=" not in arguments[-1] and not argument.startswith("-"):
            arguments[-1] += f"={argument}"
    result = subprocess.run(
        [process.exe(), *file_arguments, "--print-defaults"],
        env=environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
    )
    if result.returncode:
        raise EngineError(f"mysqld --print-defaults cannot read the option files: {result.stderr.strip()}")
    file_lines = _ARGUMENT_SEPARATOR.split(result.stdout.partition("\n")[2].removesuffix(" \n"))
    file_lines = [line for line in file_lines if line != _MASKED_LINE]
    assignments = [line[2:].partition("=") for line in (*file_lines, *arguments) if line.startswith("--")]
    return [
        (normalize_option_name(name), value if has_value else "ON") for name, has_value, value in assignments
    ]
