"""Finds external programs, and installs conda-forge's builds of them on request."""

import asyncio
import fcntl
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

from ackctl.lab.errors import LabError

Program = Literal["mysqld", "etcd", "strace", "weed"]

DEFAULT_PACKAGES: dict[Program, str] = {
    "mysqld": "mysql-8.4",
    "etcd": "etcd",
    "strace": "strace",
    "weed": "seaweedfs",
}
PACKAGE_SPECS = {
    "mysql-8.4": ["mysql-server 8.4.*", "mysql-client 8.4.*"],
    "mysql-9": ["mysql-server 9.*", "mysql-client 9.*"],
}


def get_tools_directory() -> Path:
    """Return ACKCTL_TOOLS, or else `.tools` in the checkout, or else a directory in the user's cache."""
    if configured_directory := os.environ.get("ACKCTL_TOOLS"):
        return Path(configured_directory).resolve()
    checkout = Path(__file__).resolve().parents[3]
    return checkout / ".tools" if (checkout / "pyproject.toml").exists() else Path.home() / ".cache/ackctl"


def find_program(program: Program) -> Path:
    """Return the program that ACKCTL_<PROGRAM> names, or the one on PATH, or else install one.

    ACKCTL_<PROGRAM>_PACKAGE selects a conda-forge package instead of PATH, such as `mysql-9`.
    """
    variable = f"ACKCTL_{program.upper()}"
    if configured_path := os.environ.get(variable):
        if not (path := shutil.which(configured_path)):
            raise LabError(f"{variable}={configured_path} is not an executable file")
        return Path(path).absolute()
    package = os.environ.get(f"{variable}_PACKAGE")
    if package is None and (path := shutil.which(program)):
        return Path(path).absolute()
    return install_package(package or DEFAULT_PACKAGES[program]) / "bin" / program


def install_package(package: str) -> Path:
    """Install a conda-forge package once, also under concurrent calls, and return its prefix."""
    prefix = get_tools_directory() / package
    completion_marker = prefix / ".installed"
    if completion_marker.exists():
        return prefix
    try:
        import rattler
    except ImportError:
        raise LabError(
            f"{package} is not on PATH; add it to PATH, or run `pip install py-rattler` to have it installed"
        ) from None

    async def solve_and_install() -> None:
        records = await rattler.solve(
            ["conda-forge"],
            PACKAGE_SPECS.get(package, [package]),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, target_prefix=prefix, show_progress=False)

    prefix.parent.mkdir(parents=True, exist_ok=True)
    with (prefix.parent / ".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not completion_marker.exists():
            # A thread has no running event loop, so asynchronous callers work too.
            with ThreadPoolExecutor(1) as executor:
                executor.submit(asyncio.run, solve_and_install()).result()
            completion_marker.touch()
    return prefix
