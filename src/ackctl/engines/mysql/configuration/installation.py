"""The keyring that a MySQL installation gives to every server that it starts."""

import contextlib
import json
import re
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ackctl.engines.interface import EngineError

FILE_COMPONENT = "component_keyring_file"
COMPONENT_SETTINGS_NAME = f"{FILE_COMPONENT}.cnf"
MANIFEST_NAME = "mysqld.my"


@dataclass(frozen=True)
class Installation:
    base_directory: Path
    plugin_directory: Path


def inspect_installation(program: str, options: Mapping[str, str]) -> Installation:
    """A link can have a manifest whose components do not load without the server's plugin_dir."""
    command = [str(Path(program).resolve()), "--no-defaults", "--verbose", "--help"]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    values = dict(re.findall(r"(?m)^(basedir|plugin-dir) +(/.*)$", result.stdout))
    if len(values) < 2:
        raise EngineError(f"{program} --help names no basedir or plugin-dir: {result.stderr.strip()}")
    plugin_directory = Path(values["basedir"], options.get("plugin_dir", values["plugin-dir"]))
    return Installation(Path(values["basedir"]), plugin_directory)


def _read_settings(global_path: Path, local_flag: str, data_directory: Path | None) -> dict[str, Any]:
    """A global file can defer to the file of the same name in the data directory."""
    with contextlib.suppress(FileNotFoundError):
        try:
            settings: dict[str, Any] = json.loads(global_path.read_bytes() or b"{}")
        except ValueError as error:
            raise EngineError(f"{global_path} is not valid JSON: {error}") from None
        if not settings.get(local_flag):
            return settings
        if data_directory:
            return _read_settings(data_directory / global_path.name, local_flag, None)
    return {}


def list_components(program: str, data_directory: Path | None) -> list[str]:
    """Return the URNs that the manifest loads. Without `data_directory`, those that a new server gets."""
    manifest = _read_settings(Path(f"{program}.my"), "read_local_manifest", data_directory)
    return [urn.strip() for urn in manifest.get("components", "").split(",") if urn.strip()]


def list_keyrings(program: str, options: Mapping[str, str], data_directory: Path | None) -> set[str]:
    """Return the names of the keyring components and plugins."""
    names = (
        *(urn.removeprefix("file://") for urn in list_components(program, data_directory)),
        options.get("early_plugin_load", ""),
    )
    return {name for name in names if "keyring" in name}


def find_keyring_path(installation: Installation, data_directory: Path) -> Path | None:
    settings_path = installation.plugin_directory / COMPONENT_SETTINGS_NAME
    path = _read_settings(settings_path, "read_local_config", data_directory).get("path")
    return Path(path) if path else None
