"""Ordinary production work beside the load. None of it may fail a write or cost a replica."""

import asyncio
from typing import Annotated

from msgspec import Meta, Struct

from ackctl.engines.interface import EngineError
from ackctl.lab.errors import LabError
from ackctl.lab.experiment import Experiment
from ackctl.lab.jobs.mysql import MysqlJobs
from ackctl.lab.jobs.sim import SimJobs
from ackctl.lab.load.sessions import SESSION_ERRORS
from ackctl.protocol.names import convert_to_snake_case

EngineJobs = MysqlJobs | SimJobs


class Job(
    Struct,
    frozen=True,
    kw_only=True,
    repr_omit_defaults=True,
    tag=convert_to_snake_case,
    tag_field="kind",
    forbid_unknown_fields=True,
):
    target: str = "primary"
    """Selects the instance on which the job runs."""

    async def run(self, engine: EngineJobs) -> None:
        raise NotImplementedError


class BatchTransaction(Job, frozen=True):
    size: Annotated[int, Meta(gt=0)] = 8 * 1024**2
    """The bytes that it logs."""

    async def run(self, engine: EngineJobs) -> None:
        await engine.commit_batch(self.size)


class SchemaChange(Job, frozen=True):
    duration: Annotated[float, Meta(gt=0)] = 2.0
    """About how long it runs on the primary, and then on each replica."""

    async def run(self, engine: EngineJobs) -> None:
        await engine.change_schema(self.duration)


class Backup(Job, frozen=True, kw_only=True):
    target: str = "replica"

    async def run(self, engine: EngineJobs) -> None:
        await engine.dump_tables()


class Checksum(Job, frozen=True):
    async def run(self, engine: EngineJobs) -> None:
        await engine.replicate_checksum()


AnyJob = BatchTransaction | SchemaChange | Backup | Checksum


def run_job(experiment: Experiment, job: Job, cluster: str | None, timeout: float) -> None:
    """Return when the job is complete, and raise `LabError` if it fails."""
    instance = experiment.fleet.get_instance(experiment.select_name(job.target, cluster))
    engine = MysqlJobs(experiment.fleet, instance) if instance.engine == "mysql" else SimJobs(instance)
    experiment.log_message(f"start {job} on {instance.name}")
    try:
        asyncio.run(asyncio.wait_for(job.run(engine), timeout))
    except (*SESSION_ERRORS, EngineError) as error:
        raise LabError(f"{job} failed on {instance.name}: {error!r}") from error
    experiment.log_message(f"finish {job} on {instance.name}")
