"""Faults that give a stopped copy wrong data. Their usual target is `retained_instance`."""

import asyncio
import os
import secrets
import tempfile
from pathlib import Path
from typing import ClassVar

from ackctl.engines.interface import InstanceContext
from ackctl.engines.registry import create_engine
from ackctl.lab.faults.base import FaultInjector
from ackctl.lab.faults.disk import DiskFault, Wipe
from ackctl.lab.faults.targets import Targets

TABLE_FILE_PATTERNS = {"sim": "snapshot", "mysql": "*/*.ibd"}
CORRUPTION_OFFSETS = range(40, 8 * 1024**2, 16 * 1024)
"""One byte in each of the first InnoDB pages."""


class CorruptDisk(DiskFault, frozen=True):
    """Bytes of the table files are inverted. Their sizes and modification times stay."""

    destroys_data: ClassVar[bool] = True

    def change_files(self, injector: FaultInjector, targets: Targets) -> None:
        for instance in targets.instances:
            for path in instance.data_directory.glob(TABLE_FILE_PATTERNS[instance.engine]):
                status = path.stat()
                with path.open("r+b", buffering=0) as file:
                    for offset in CORRUPTION_OFFSETS:
                        if content := os.pread(file.fileno(), 1, offset):
                            os.pwrite(file.fileno(), bytes([content[0] ^ 0xFF]), offset)
                os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


class ForeignDisk(Wipe, frozen=True):
    """The instances get the data of another cluster with the same name."""

    def change_files(self, injector: FaultInjector, targets: Targets) -> None:
        super().change_files(injector, targets)
        for instance in targets.instances:
            instance.data_directory.mkdir(exist_ok=True)
            with tempfile.TemporaryDirectory(dir=instance.directory) as runtime_directory:
                context = InstanceContext(
                    cluster=instance.cluster,
                    instance=instance.name,
                    data_directory=instance.data_directory,
                    runtime_directory=Path(runtime_directory),
                    bind_host="127.0.0.1",
                    port=0,
                    settings=instance.configuration.engine_settings,
                    cluster_secret=secrets.token_hex(),
                    mysqld_path=injector.fleet.layout.mysqld_path or "mysqld",
                )
                asyncio.run(create_engine(context).initialize(is_first_copy=True))
