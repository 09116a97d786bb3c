"""Derives the spec, the report and the ordered steps of an import from what the agents observe."""

from collections.abc import Collection, Iterator, Mapping, Sequence

from ackctl.config.mysql_options import (
    DURABILITY_OPTIONS,
    SERVER_ID_OFFSET,
    TLS_OPTION_NAMES,
    remove_loose_prefixes,
)
from ackctl.config.spec import ClusterSpec, MysqlSettings
from ackctl.config.validation import ValidationError, validate_fleet
from ackctl.engines.mysql.configuration.imported import OwnOption
from ackctl.engines.mysql.connection.credentials import REPLICA_USER_PREFIX
from ackctl.engines.mysql.takeover import checks, options
from ackctl.engines.mysql.takeover.checks import REPLICATION_PRIVILEGE
from ackctl.engines.mysql.takeover.messages import ServerFacts, ServerPlan
from ackctl.engines.mysql.takeover.report import Finding, ImportReport, ImportStep, StepKind
from ackctl.protocol.commands import CommandError

_RESERVED_SERVER_IDS = range(SERVER_ID_OFFSET, SERVER_ID_OFFSET + 10**6)


def find_last_released_number(servers: Collection[ServerFacts]) -> int:
    """Return the highest instance number in the accounts and server IDs of a released cluster, or else 0."""
    numbers = [
        int(number)
        for facts in servers
        for channel in facts.channels
        if (number := channel.user.partition(REPLICA_USER_PREFIX)[2]).isdecimal()
    ]
    server_ids = (int(facts.variables["server_id"]) for facts in servers)
    return max(
        [0, *numbers, *(value - SERVER_ID_OFFSET for value in server_ids if value in _RESERVED_SERVER_IDS)]
    )


def find_primary_host(cluster: str, servers: Mapping[str, ServerFacts], recorded_host: str | None) -> str:
    """An interrupted import has `recorded_host` as its primary, and can have left receivers stopped."""
    hosts = [
        host
        for host, facts in servers.items()
        if not any(channel.is_receiver_running for channel in facts.channels)
    ]
    if len(hosts) > 1:
        hosts = [host for host in hosts if servers[host].dump_threads] or hosts
    if recorded_host in hosts:
        return recorded_host
    if len(hosts) != 1:
        raise CommandError(
            f"{cluster}: expected one server without a source, found {', '.join(hosts) or 'none'}; "
            "list one primary and its running replicas"
        )
    return hosts[0]


def _add_loose_prefix(name: str) -> str:
    """No spec can remove an option that only a replica has, so a release that lacks it must ignore it."""
    # The driver looks these up by their exact names.
    is_exact = name in (*TLS_OPTION_NAMES, "plugin_dir", "early_plugin_load")
    return name if is_exact else f"loose_{name.removeprefix('loose_')}"


class ImportPlan:
    """`instances` names every member by host, the primary first. `servers` omits those already taken over."""

    def __init__(
        self,
        cluster: str,
        instances: Mapping[str, str],
        servers: Mapping[str, ServerFacts],
        admin_accounts: Collection[str],
        *,
        is_resumed: bool,
    ) -> None:
        self._is_resumed = is_resumed
        self._instances, self._facts = instances, servers
        self._primary_host = next(iter(instances))
        self._primary = servers[self._primary_host]
        self._replica_hosts = [host for host in instances if host in servers and host != self._primary_host]
        users = {
            thread.user for facts in servers.values() for thread in facts.dump_threads if thread.is_acking
        }
        users |= {channel.user for facts in servers.values() for channel in facts.channels}
        self._shared_users = {user for user in users if not user.startswith(REPLICA_USER_PREFIX)}
        self.servers = {host: self._plan_server(host) for host in instances if host in servers}
        ack_count = int(self._primary.variables.get("rpl_semi_sync_source_wait_for_replica_count", 1))
        spec = ClusterSpec(
            engine="mysql",
            replicas=len(instances) - 1,
            ack_count=ack_count,
            ack_floor=ack_count,
            mysql=MysqlSettings(options.get_cluster_options(self._primary)),
        )
        self.report = ImportReport(
            cluster=cluster,
            spec=spec,
            instances=dict(instances),
            findings=tuple(self._iterate_findings(cluster, spec, admin_accounts)),
            steps=tuple(self._iterate_steps(ack_count)),
        )

    def _get_number(self, host: str) -> int:
        return int(self._instances[host].rpartition("-")[2])

    def _list_hosts_with_same_id(self, host: str) -> list[str]:
        server_id = self._facts[host].variables["server_id"]
        return [
            other
            for other in self._facts
            if other != host and self._facts[other].variables["server_id"] == server_id
        ]

    def _plan_server(self, host: str) -> ServerPlan:
        facts = self._facts[host]
        # The source counts acks by server_id, so a needless change could count one replica twice.
        server_id = int(facts.variables["server_id"])
        is_duplicate = host != self._primary_host and self._list_hosts_with_same_id(host)
        if is_duplicate or server_id in _RESERVED_SERVER_IDS[self._get_number(self._primary_host) :]:
            server_id = SERVER_ID_OFFSET + self._get_number(host)
        declared_options = remove_loose_prefixes(options.get_cluster_options(self._primary))
        return ServerPlan(
            host=host,
            instance=self._instances[host],
            address=facts.address,
            server_uuid=facts.variables["server_uuid"],
            local_options=options.get_local_options(facts, server_id),
            option_files=facts.option_files,
            locked_accounts=frozenset(
                entry.account
                for entry in facts.accounts
                if entry.account.user in self._shared_users and REPLICATION_PRIVILEGE in entry.privileges
            ),
            replaces_certificate=not options.has_own_certificate(facts),
            own_options=tuple(
                OwnOption(
                    name if declared_value is not None else _add_loose_prefix(name), value, declared_value
                )
                for name, value in sorted(options.get_cluster_options(facts).items())
                if value != (declared_value := declared_options.get(name.removeprefix("loose_")))
                # A replica that is promoted must run the events.
                and not name.endswith("event_scheduler")
            ),
        )

    def _iterate_findings(
        self, cluster: str, spec: ClusterSpec, admin_accounts: Collection[str]
    ) -> Iterator[Finding]:
        try:
            validate_fleet({}, {cluster: spec})
        except ValidationError as error:
            yield from (Finding("blocker", "spec", self._primary_host, text) for text in error.problems)
        for host, facts in self._facts.items():
            yield from checks.check_server(host, facts, admin_accounts)
        yield from checks.check_primary(self._primary_host, self._primary)
        for host in self._replica_hosts:
            facts = self._facts[host]
            yield from checks.check_replica(host, facts, self._primary, is_resumed=self._is_resumed)
            server_id = facts.variables["server_id"]
            if spec.ack_count > 1 and self.servers[host].local_options["server_id"] != server_id:
                message = (
                    f"server_id={server_id} is a duplicate or reserved, and during a change the primary "
                    "could count its ack twice; give it a unique ID below 2^31 while no client writes"
                )
                yield Finding("blocker", "duplicate_server_id", host, message)
            elif others := self._list_hosts_with_same_id(host):
                message = (
                    f"server_id={facts.variables['server_id']} is also that of {', '.join(others)}: "
                    "the primary counts their acks as one"
                )
                yield Finding("corrected", "duplicate_server_id", host, message)
            if own_options := self.servers[host].own_options:
                values = ", ".join(f"{option.name}={option.value}" for option in own_options)
                message = (
                    f"unlike the primary it has {values}, and keeps each until you change it in the spec"
                )
                yield Finding("warning", "options", host, message)
        member_users = {f"{REPLICA_USER_PREFIX}{self._get_number(host)}" for host in self._instances}
        yield from checks.check_replication_accounts(self._facts, member_users, self._shared_users)

    def _iterate_steps(self, ack_count: int) -> Iterator[ImportStep]:
        primary, replicas = self._primary_host, self._replica_hosts
        barriers = [
            ImportStep(StepKind.PASS_BARRIER, primary, (f"commit a marker with ack_count={ack_count}",))
        ]
        if self._instances.keys() - self.servers.keys():
            # A replica that was taken over and has restarted stays fenced until the import is complete.
            barriers = []
        # Replicas go first, because they must have the marker table before the primary writes to it.
        for host in (*replicas, primary):
            yield ImportStep(StepKind.PREPARE, host, tuple(self._describe_preparation(host)))
        # A barrier can need several replicas that do not ack yet, or whose receivers are stopped.
        has_ackers = not (self._is_resumed or checks.lacks_ackers(self._primary))
        for host in self._sort_by_acking(replicas):
            yield ImportStep(StepKind.MOVE_REPLICA, host, tuple(self._describe_move(host)))
            if has_ackers:
                yield from barriers
        if not has_ackers:
            yield from barriers
        for host in (primary, *replicas):
            changes = [f"lock {account}" for account in sorted(self.servers[host].locked_accounts)]
            yield ImportStep(StepKind.LOCK_ACCOUNTS, host, (*changes, "disconnect unlisted replicas"))
        yield from barriers
        for host in (*replicas, primary):
            changes = [f"append the fenced options to {path}" for path in self.servers[host].option_files]
            yield ImportStep(StepKind.TAKE_OVER, host, (*changes, f"supervise it as {self._instances[host]}"))

    def _sort_by_acking(self, hosts: Sequence[str]) -> list[str]:
        """A replica that does not ack yet goes first, and then stands in for the next one."""
        acker_uuids = checks.list_acker_uuids(self._primary)
        return sorted(hosts, key=lambda host: self.servers[host].server_uuid in acker_uuids)

    def _describe_preparation(self, host: str) -> Iterator[str]:
        variables = self._facts[host].variables
        yield "create ackctl's accounts and the table ackctl.markers, and install missing plugins"
        if self.servers[host].replaces_certificate:
            yield "replace the generated TLS certificate with the cluster's"
        for name, expected in DURABILITY_OPTIONS.items():
            if variables.get(name, expected) != expected:
                yield f"set {name}={expected}"
        if host == self._primary_host:
            yield "create one account for each replica"
            if self._primary.channels:
                yield "remove the stopped replication channel"
        elif variables["super_read_only"] != "ON":
            yield "set super_read_only=ON"

    def _describe_move(self, host: str) -> Iterator[str]:
        if (server_id := self.servers[host].local_options["server_id"]) != self._facts[host].variables[
            "server_id"
        ]:
            yield f"set server_id={server_id}"
        user = f"{REPLICA_USER_PREFIX}{self._get_number(host)}"
        yield f"reconnect to {self._primary.address} as {user}, with TLS and acks"
