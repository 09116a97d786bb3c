"""Install the programs that the tests, demos and benchmarks run into `.tools/NAME/bin`, without root.

Usage: install_tools.py [NAME...]. Without a name it installs every tool. The programs of the
utilities are linked into `.tools/bin`, and skipped if they are already on PATH.
"""

import argparse
import fcntl
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from ackctl.lab.tools import get_tools_directory, install_package

TOOLS_DIRECTORY = get_tools_directory()

CONDA_PACKAGES = ["mysql-8.4", "mysql-9", "etcd", "redis-server", "seaweedfs"]
DEBIAN_PROGRAMS = {
    "haproxy": ("haproxy", ["usr/sbin/haproxy"]),
    "sysbench": ("sysbench", ["usr/bin/sysbench"]),
    "promtool": ("prometheus", ["usr/bin/promtool"]),
    "chromium": ("chromium", ["usr/lib/chromium/chromium"]),
    "percona-toolkit": ("percona-toolkit", ["usr/bin/pt-table-checksum", "usr/bin/pt-online-schema-change"]),
}
"""The package of each tool that conda-forge lacks, and the paths of its programs in it."""
UTILITY_PROGRAMS = {"redis-server": ["redis-cli", "redis-benchmark"]} | {
    name: [Path(path).name for path in paths] for name, (_, paths) in DEBIAN_PROGRAMS.items()
}
TOOL_NAMES = [*CONDA_PACKAGES, *DEBIAN_PROGRAMS]


def install_debian_package(name: str, prefix: Path) -> None:
    """Unpack the package and its missing dependencies into `prefix`, with a private apt state."""
    if not shutil.which("apt-get"):
        sys.exit(f"{name} is not on PATH and apt-get is unavailable; install it with your package manager")
    with tempfile.TemporaryDirectory() as state_directory:
        for subdirectory in ("lists", "archives"):
            Path(state_directory, subdirectory, "partial").mkdir(parents=True)
        apt_command = [
            "apt-get",
            "-qq",
            f"-oDir::State::Lists={state_directory}/lists",
            f"-oDir::Cache={state_directory}",
            "-oDebug::NoLocking=1",
        ]
        subprocess.run([*apt_command, "update"], check=True)
        download_options = ["--download-only", "--reinstall", "--no-install-recommends"]
        subprocess.run([*apt_command, "install", *download_options, DEBIAN_PROGRAMS[name][0]], check=True)
        (prefix / "bin").mkdir(parents=True, exist_ok=True)
        for archive in Path(state_directory, "archives").glob("*.deb"):
            subprocess.run(["dpkg-deb", "--extract", archive, prefix], check=True)
    for path in DEBIAN_PROGRAMS[name][1]:
        write_launcher(prefix / path, prefix)


def write_launcher(program: Path, prefix: Path) -> None:
    library_directories = [*prefix.glob("usr/lib/*-linux-gnu"), *prefix.glob("lib/*-linux-gnu")]
    library_directories += prefix.glob("usr/lib/*-linux-gnu/pulseaudio")
    perl_directories = [*prefix.glob("usr/lib/*/perl*/5.*"), *prefix.glob("usr/share/perl/5.*")]
    perl_directories += prefix.glob("usr/share/perl5")
    environment = {
        "PERL5LIB": ":".join(map(str, perl_directories)),
        "LD_LIBRARY_PATH": ":".join(map(str, library_directories)),
        "LUA_PATH": ";".join(f"{path}/?.lua" for path in prefix.glob("usr/share/sysbench")),
        "MARIADB_PLUGIN_DIR": "".join(map(str, prefix.glob("usr/lib/*/libmariadb3/plugin"))),
    }
    exports = "".join(f"export {key}={shlex.quote(value)}\n" for key, value in environment.items() if value)
    launcher = prefix / "bin" / program.name
    launcher.write_text(f'#!/bin/sh\n{exports}exec {shlex.quote(str(program))} "$@"\n')
    launcher.chmod(0o755)


def install_tool(name: str) -> None:
    prefix = TOOLS_DIRECTORY / name
    marker = prefix / ".installed"
    programs = UTILITY_PROGRAMS.get(name, [])
    if marker.exists() or (programs and all(map(shutil.which, programs))):
        return
    print(f"Installing {name} into {prefix}", flush=True)
    if name in CONDA_PACKAGES:
        install_package(name)
    else:
        install_debian_package(name, prefix)
    for program in programs:
        link = TOOLS_DIRECTORY / "bin" / program
        link.unlink(missing_ok=True)
        link.symlink_to(prefix / "bin" / program)
    marker.touch()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help=", ".join(TOOL_NAMES))
    names = parser.parse_args().names or TOOL_NAMES
    if unknown_names := sorted(set(names) - set(TOOL_NAMES)):
        parser.error(f"unknown tools {unknown_names}; expected any of {TOOL_NAMES}")
    (TOOLS_DIRECTORY / "bin").mkdir(parents=True, exist_ok=True)
    with (TOOLS_DIRECTORY / ".script.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        for name in names:
            install_tool(name)


if __name__ == "__main__":
    main()
