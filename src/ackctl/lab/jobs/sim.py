"""The jobs on the simulator, which has no schema: each has the effect on replication that it has on MySQL."""

import asyncio
import contextlib
import math

import hiredis

from ackctl.config.spec import SimSettings
from ackctl.lab.errors import LabError
from ackctl.lab.faults.engine_hooks import SimHooks
from ackctl.lab.load.sim_session import Command, RespConnection
from ackctl.lab.local.instance_files import LocalInstance

BATCH_ROW_SIZE = 4 * 1000**2
"""A request to the simulator is at most 4 MiB."""
BACKUP_LOCK_DURATION = 2.0


class SimJobs:
    def __init__(self, instance: LocalInstance) -> None:
        self._instance = instance

    async def commit_batch(self, size: int) -> None:
        sizes = [min(BATCH_ROW_SIZE, size - offset) for offset in range(0, size, BATCH_ROW_SIZE)]
        await self._execute(*(("SET", "batch", "x" * row_size) for row_size in sizes), ("SET", "batch", ""))

    async def change_schema(self, duration: float) -> None:
        settings = self._instance.configuration.engine_settings
        assert isinstance(settings, SimSettings)
        if not settings.long_transaction_duration:
            raise LabError(
                f"{self._instance.cluster}: schema_change needs sim.long_transaction_duration above 0"
            )
        for _ in range(math.ceil(duration / settings.long_transaction_duration)):
            await self._execute(("SET", "long:schema_change", ""))

    async def dump_tables(self) -> None:
        with SimHooks(self._instance).hold_read_lock():
            await asyncio.sleep(BACKUP_LOCK_DURATION)

    async def replicate_checksum(self) -> None:
        await self._execute(("SET", "long:checksum", ""))

    async def _execute(self, *commands: Command) -> None:
        with contextlib.closing(await RespConnection.open(self._instance.address)) as connection:
            for reply in await connection.execute_pipeline(commands):
                if isinstance(reply, hiredis.ReplyError):
                    raise LabError(f"{commands[0][0]} failed on {self._instance.name}: {reply}")
