"""Has the agents' mysqld check changed server options before they are stored."""

import asyncio
import itertools
from collections.abc import Iterable

import msgspec

from ackctl.api import types as api
from ackctl.config.host_classes import list_class_settings
from ackctl.config.mysql_options import (
    INVALID_TLS_FILES_PREFIX,
    OPTION_CHECK_PATH,
    TLS_OPTION_NAMES,
    OptionCheck,
    normalize_option_name,
)
from ackctl.config.spec import MysqlSettings
from ackctl.config.validation import ValidationError
from ackctl.controller.agents.client import AgentClient, FleetInventory
from ackctl.controller.http.errors import RequestError
from ackctl.controller.state.cache import StoreCache
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.recovery.inventory import Inventory

CHECK_TIMEOUT = 4.0
SAMPLE_HOST_COUNT = 8
"""How many hosts check the options of a cluster that has no instance yet."""


async def check_changed_options(
    cache: StoreCache, agents: AgentClient, request: api.ApplyRequest, inventory: FleetInventory
) -> None:
    hosts = {name: host.spec for name, host in cache.hosts.values.items()} | request.hosts
    checker = _OptionChecker(agents, {name: host.address for name, host in hosts.items()})
    checks = []
    for name, spec in request.clusters.items():
        record = cluster.record if (cluster := cache.get_existing_cluster(name)) else None
        previous, member_hosts = _find_running_settings(record, inventory.get_inventory(name))
        accepted_options = [settings.get_server_options() for _, settings in list_class_settings(previous)]
        for key, settings in list_class_settings(spec.mysql) if spec.engine == "mysql" else ():
            options = settings.get_server_options()
            is_changed = all(options.items() - accepted.items() for accepted in accepted_options)
            if is_changed or _changes_tls_files(options, previous):
                checks.append(checker.find_problem(name, key, options, previous, member_hosts & hosts.keys()))
    if problems := [problem for problem in await asyncio.gather(*checks) if problem]:
        raise ValidationError(*dict.fromkeys(problems))


def _changes_tls_files(options: dict[str, str], previous: MysqlSettings) -> bool:
    changes = options.items() ^ previous.options.items()
    return any(normalize_option_name(name) in TLS_OPTION_NAMES for name, _ in changes)


def _find_running_settings(
    record: ClusterRecord | None, inventory: Inventory
) -> tuple[MysqlSettings, set[str]]:
    """Return the settings and the hosts of the members. Before a recovery, only the agents know them."""
    if record and record.is_managed:
        return record.spec.mysql, {
            item.placement.host for item in record.instances.values() if not item.is_removed
        }
    members = [
        item
        for item in inventory.list_instances()
        if item.configuration.lifecycle in (Lifecycle.RUNNING, Lifecycle.RELEASED)
    ]
    newest = max((item.configuration for item in members), key=lambda item: item.version, default=None)
    if newest and isinstance(newest.engine_settings, MysqlSettings):
        return newest.engine_settings, {item.placement.host for item in members}
    return record.spec.mysql if record else MysqlSettings(), set()


class _OptionChecker:
    """Sends each distinct check to a host once."""

    def __init__(self, agents: AgentClient, addresses: dict[str, str]) -> None:
        self._agents = agents
        self._addresses = addresses
        self._requests: dict[tuple[str, bytes], asyncio.Task[str]] = {}

    async def find_problem(
        self, name: str, key: str, options: dict[str, str], previous: MysqlSettings, member_hosts: set[str]
    ) -> str | None:
        """Every member's host that answers must accept the options. Without members, one host is enough."""
        accepted_names = frozenset(
            normalize_option_name(option)
            for _, item in list_class_settings(previous)
            for option in item.options
        )
        hosts = sorted(member_hosts) or itertools.islice(self._addresses, SAMPLE_HOST_COUNT)
        tls_cluster = name if member_hosts and _changes_tls_files(options, previous) else ""
        answers = await self._collect_answers(hosts, OptionCheck(options, accepted_names, tls_cluster))
        rejections = [(host, error) for host, error in answers.items() if error]
        if rejections and (member_hosts or len(rejections) == len(answers)):
            host, error = rejections[0]
            action = (
                "ssl_ca must trust both the present and the new certificate before a restart changes ssl_cert"
                if "ssl_ca=" in error
                else "correct the option, or give it the prefix loose_ if its plugin or component "
                "is not installed yet"
            )
            if error.startswith(INVALID_TLS_FILES_PREFIX):
                action = f"overwrite those files on every host, and run `ackctl rotate-passwords {name}`"
            return f"{name}: mysqld on {host} rejects {key}: {error.rstrip('.')}; {action}"
        if tls_cluster and (silent_hosts := ", ".join(sorted(member_hosts - answers.keys()))):
            return (
                f"{name}: the agents on {silent_hosts} must check the TLS files; start them and apply again"
            )
        if member_hosts and not answers:
            return f"{name}: no agent of its instances could check {key}; start one and apply again"
        return None

    async def _collect_answers(self, hosts: Iterable[str], check: OptionCheck) -> dict[str, str]:
        keys = [(host, msgspec.json.encode(check, order="deterministic")) for host in hosts]
        for key in keys:
            if key not in self._requests:
                self._requests[key] = asyncio.create_task(self._send_check(key[0], check))
        answers = {}
        for key in keys:
            try:
                answers[key[0]] = await self._requests[key]
            except RequestError:
                continue
        return answers

    async def _send_check(self, host: str, check: OptionCheck) -> str:
        return await self._agents.post_request(
            self._addresses[host], OPTION_CHECK_PATH, check, str, CHECK_TIMEOUT
        )
