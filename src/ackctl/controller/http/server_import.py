"""Imports a MySQL cluster that ackctl did not create. A repeated request resumes an interrupted import.

The record is stored first, blocked, so that it reserves the name, the secret and the instance numbers. The
agents then change the servers step by step. Once each holds a configuration, a recovery builds the
record as after a lost store, so no failover or removal precedes a barrier.
"""

import asyncio
import secrets
import time
from collections.abc import Callable, Mapping
from typing import TypeVar

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.controller.agents.client import INVENTORY_TIMEOUT, AgentClient
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit, IdempotentRequest
from ackctl.controller.http.selection import require_known_hosts
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import NewEvent, StoredCluster
from ackctl.engines.mysql.takeover import messages
from ackctl.engines.mysql.takeover.messages import InspectionRequest, ServerFacts, StepRequest
from ackctl.engines.mysql.takeover.plan import ImportPlan, find_last_released_number, find_primary_host
from ackctl.engines.mysql.takeover.report import ImportReport
from ackctl.protocol import commands
from ackctl.protocol.commands import CommandError
from ackctl.protocol.configuration import Configuration, Peer, PrimaryRole, ReplicaRole, Role
from ackctl.protocol.lifecycle_commands import request_restart
from ackctl.protocol.record import ClusterRecord, Importing, Recovering
from ackctl.protocol.recovery.inventory import Inventory, get_import_hosts
from ackctl.protocol.recovery.rebuild import recover_cluster
from ackctl.protocol.safety.guard import Transition
from ackctl.protocol.safety.guard.recovery import ImportReservation, Rebuild

AGENT_TIMEOUT = messages.STEP_TIMEOUT + 5.0

ResponseT = TypeVar("ResponseT")


def _get_import_hosts(record: ClusterRecord) -> tuple[str, ...]:
    return get_import_hosts(record.mode)


def _require_incomplete_import(record: ClusterRecord, inventory: Inventory) -> None:
    """After the backup of a restored record, its import may have completed and the cluster failed over."""
    if inventory.list_manifests():
        raise CommandError(
            f"{record.name}: the import completed after the backup; "
            f"apply the fleet file and run `ackctl adopt {record.name}` without --server"
        )
    if hosts := sorted(inventory.unreachable_hosts.intersection(_get_import_hosts(record))):
        raise CommandError(
            f"{record.name}: the import may have completed after the backup; "
            f"start the agents on {', '.join(hosts)}, or cordon and retire those hosts"
        )


class ServerImport:
    def __init__(
        self,
        cache: StoreCache,
        agents: AgentClient,
        transaction: IdempotentRequest,
        request: api.AdoptServersRequest,
    ) -> None:
        self._cache, self._agents, self._transaction, self._request = cache, agents, transaction, request
        self._name = request.cluster
        self._number_offset = 0
        """Instance numbers skip those in the accounts and server IDs of a released cluster."""

    async def execute_request(self) -> api.AdoptServersResponse:
        require_known_hosts(self._request.servers, self._cache.hosts.values)
        record = self._get_record()
        if record and record.decommission:
            raise CommandError(
                f"{self._name}: the name is that of a deleted or released cluster; use another"
            )
        if record and not _get_import_hosts(record):
            return self._describe_managed_cluster(record)
        if record:
            self._number_offset = record.last_instance_number - len(_get_import_hosts(record))
        inventory = await self._agents.read_inventory(dict(self._cache.hosts.values), INVENTORY_TIMEOUT)
        managed_hosts = {
            host for host, entries in inventory.get_inventory(self._name).entries.items() if entries
        }
        if managed_hosts and record is None:
            raise CommandError(
                f"{self._name}: the agents on {', '.join(sorted(managed_hosts))} already have this cluster; "
                f"apply the fleet file and run `ackctl adopt {self._name}` without --server"
            )
        if record and isinstance(record.mode, Recovering):
            _require_incomplete_import(record, inventory.get_inventory(self._name))
        if record and _get_import_hosts(record)[0] in managed_hosts:
            instances = self._name_instances(_get_import_hosts(record))
            report = ImportReport(cluster=self._name, spec=record.spec, instances=instances)
            if self._request.dry_run:
                return api.AdoptServersResponse(report=report)
        else:
            hosts, plan = await self._create_plan(record, managed_hosts)
            report = plan.report
            if self._request.dry_run or report.blockers:
                return api.AdoptServersResponse(report=report)
            await self._run_steps(await self._reserve_cluster(hosts, report), plan)
        return api.AdoptServersResponse(report=report, result=await self._complete_record())

    def _get_record(self) -> ClusterRecord | None:
        cluster = self._cache.clusters.values.get(self._name)
        return cluster.record if cluster else None

    def _describe_managed_cluster(self, record: ClusterRecord) -> api.AdoptServersResponse:
        """Answer the retry of a request that has succeeded."""
        instances = {
            instance.placement.host: name
            for name, instance in record.instances.items()
            if not instance.is_removed
        }
        if not record.is_imported or instances.keys() != self._request.servers.keys():
            raise CommandError(
                f"{self._name}: this cluster exists already; adopt the servers under another name"
            )
        return api.AdoptServersResponse(
            report=ImportReport(cluster=self._name, spec=record.spec, instances=instances),
            result=api.ChangeResult(
                kind="cluster", name=self._name, outcome="unchanged", generation=record.generation
            ),
        )

    def _name_instances(self, hosts: tuple[str, ...]) -> dict[str, str]:
        return {
            host: f"{self._name}-{number}"
            for number, host in enumerate(hosts, start=self._number_offset + 1)
            if host in self._request.servers
        }

    async def _create_plan(
        self, record: ClusterRecord | None, managed_hosts: set[str]
    ) -> tuple[tuple[str, ...], ImportPlan]:
        foreign_hosts = [host for host in self._request.servers if host not in managed_hosts]
        answers = await asyncio.gather(*map(self._inspect_server, foreign_hosts))
        servers = dict(zip(foreign_hosts, answers, strict=True))
        primary_host = find_primary_host(
            self._name, servers, _get_import_hosts(record)[0] if record else None
        )
        hosts = _get_import_hosts(record) if record else (primary_host,)
        if hosts[0] != primary_host:
            raise CommandError(
                f"{self._name}: the import began with the primary on {hosts[0]}, not on {primary_host}; "
                "make that server the primary again"
            )
        # Only a primary that is read after its replicas holds all that they have received from it.
        servers[primary_host] = await self._inspect_server(primary_host)
        if record is None:
            self._number_offset = find_last_released_number(servers.values())
        hosts = tuple(dict.fromkeys((*hosts, *self._request.servers)))
        return hosts, ImportPlan(
            self._name,
            self._name_instances(hosts),
            servers,
            self._request.admin_accounts,
            is_resumed=record is not None,
        )

    async def _inspect_server(self, host: str) -> ServerFacts:
        request = InspectionRequest(self._request.servers[host])
        return await self._call_agent(host, "inspect", messages.INSPECTION_PATH, request, ServerFacts)

    async def _call_agent(
        self, host: str, operation: str, path: str, request: object, response_type: type[ResponseT]
    ) -> ResponseT:
        address = self._cache.hosts.values[host].spec.address
        try:
            return await self._agents.post_request(address, path, request, response_type, AGENT_TIMEOUT)
        except RequestError as error:
            message = (
                f"{self._name}: {operation} failed on {host}: {error}; correct that and repeat the command"
            )
            raise RequestError(error.code, message) from error

    async def _commit_record(
        self, create_record: Callable[[], ClusterRecord], transition: Transition, message: str
    ) -> api.ChangeResult:
        def compute_value() -> tuple[StoredCluster, NewEvent]:
            record, cluster = create_record(), self._cache.clusters.values.get(self._name)
            event = NewEvent("adopt", message, {"hosts": list(self._request.servers)})
            return replace(cluster, record=record) if cluster else StoredCluster(record=record), event

        (result,) = await self._transaction.commit_edits(
            [Edit("cluster", self._name, compute_value, transition)]
        )
        return result

    async def _reserve_cluster(self, hosts: tuple[str, ...], report: ImportReport) -> ClusterRecord:
        def create_record() -> ClusterRecord:
            previous = self._get_record()
            if previous and (
                not _get_import_hosts(previous)
                or _get_import_hosts(previous) != hosts[: len(_get_import_hosts(previous))]
            ):
                raise RequestError(
                    "conflict", f"{self._name}: another request changed the cluster; repeat the command"
                )
            secret = previous.cluster_secret if previous else secrets.token_hex(32)
            record = commands.create_record(self._name, report.spec, secret)
            return replace(
                record, mode=Importing(hosts), last_instance_number=self._number_offset + len(hosts)
            )

        await self._commit_record(
            create_record,
            ImportReservation(),
            f"adopt: changing the servers on {', '.join(report.instances)}",
        )
        record = self._get_record()
        assert record is not None
        return record

    async def _run_steps(self, record: ClusterRecord, plan: ImportPlan) -> None:
        roles = self._create_roles(plan)
        for step in plan.report.steps:
            server = plan.servers[step.host]
            configuration = Configuration(
                cluster=self._name,
                instance=server.instance,
                version=record.version,
                engine_settings=plan.report.spec.engine_settings,
                cluster_secret=record.cluster_secret,
                incarnation=server.server_uuid,
                role=roles[step.host],
            )
            request = StepRequest(
                kind=step.kind,
                login_file=self._request.servers[step.host],
                server=server,
                configuration=configuration,
            )
            await self._call_agent(step.host, step.kind, messages.STEP_PATH, request, type(None))

    def _create_roles(self, plan: ImportPlan) -> Mapping[str, Role]:
        spec, instances = plan.report.spec, plan.report.instances
        primary_host, *replica_hosts = instances
        agent_address = self._cache.hosts.values[primary_host].spec.address
        source = Peer(instances[primary_host], plan.servers[primary_host].address, agent_address)
        roles: dict[str, Role] = dict.fromkeys(replica_hosts, ReplicaRole(source, acking=True, serving=True))
        roles[primary_host] = PrimaryRole(
            spec.ack_count,
            spec.commit_timeout,
            allowed_replicas=frozenset(instances[host] for host in replica_hosts),
        )
        return roles

    async def _complete_record(self) -> api.ChangeResult:
        hosts = dict(self._cache.hosts.values)
        # The reserved record has permitted no failover, so a host that is not listed hides no successor.
        unlisted_hosts = hosts.keys() - self._request.servers.keys()
        fleet_inventory = await self._agents.wait_for_inventory(hosts, [self._name], unlisted_hosts)
        inventory = fleet_inventory.get_inventory(self._name, unlisted_hosts)
        # Without its entry, a replica would leave the allow list, and the commits that need it would fail.
        if unreachable_hosts := [host for host in self._request.servers if not inventory.entries.get(host)]:
            message = (
                f"{self._name}: no instance is reported on {', '.join(unreachable_hosts)}; repeat the command"
            )
            raise RequestError("conflict", message)

        def create_record() -> ClusterRecord:
            record = self._get_record()
            assert record is not None
            if not _get_import_hosts(record):
                return record
            imported = recover_cluster(
                replace(record, mode=Recovering(), is_imported=True), inventory, time.time()
            )
            imported = replace(imported, last_instance_number=record.last_instance_number)
            # Only a start by the agent adds the syscall guard. Without a spare, that restart would block.
            has_spare = imported.spec.replicas > imported.spec.ack_count or any(
                not hosts[host].is_cordoned for host in unlisted_hosts
            )
            return request_restart(imported) if has_spare and not self._request.defers_restart else imported

        return await self._commit_record(
            create_record, Rebuild(inventory), "adopt: the agents manage every server"
        )
