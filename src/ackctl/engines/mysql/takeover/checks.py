"""What is unsafe about a foreign cluster, and whether the import can correct it without a restart."""

from collections.abc import Collection, Iterator, Mapping

from ackctl.config.mysql_options import (
    DURABILITY_OPTIONS,
    FENCING_OPTIONS,
    REPLICATION_OPTIONS,
    TLS_OPTION_NAMES,
)
from ackctl.engines.mysql.accounts.administrator import KEY_PRIVILEGES
from ackctl.engines.mysql.accounts.privileges import BYPASS_PRIVILEGES, GRANT_TABLE_ACCESS
from ackctl.engines.mysql.checks.dependent_tables import describe_dependent_tables
from ackctl.engines.mysql.checks.effective_settings import select_visible_values
from ackctl.engines.mysql.connection.credentials import ROOT_USER, SUPERUSER
from ackctl.engines.mysql.takeover import options
from ackctl.engines.mysql.takeover.messages import ServerFacts
from ackctl.engines.mysql.takeover.options import has_own_certificate
from ackctl.engines.mysql.takeover.report import Finding, Severity
from ackctl.protocol.failover_marks import exclude_failover_marks, select_failover_marks
from ackctl.protocol.settings import describe_value_differences

_CONFIRMED_PRIVILEGES = BYPASS_PRIVILEGES | {GRANT_TABLE_ACCESS, "SYSTEM_USER"}
"""An account with one of these needs the operator's confirmation. With the last, it can alter the others."""
WRITE_PRIVILEGES = frozenset({"INSERT", "UPDATE", "DELETE", "CREATE", "DROP", "ALTER", "EXECUTE"})
REPLICATION_PRIVILEGE = "REPLICATION SLAVE"

_CORRECTED_RISKS = {
    "rpl_semi_sync_source_timeout": "after this timeout, commits succeed without acks",
    "rpl_semi_sync_source_wait_no_replica": "commits succeed without acks once too few replicas remain",
    "rpl_semi_sync_source_wait_point": "clients can read a commit that no replica holds",
    "sync_binlog": "a power loss can remove transactions from the log that replicas already hold",
    "innodb_flush_log_at_trx_commit": "a power loss can undo applied transactions",
    "binlog_error_action": "after a log error, commits succeed without being replicated",
    "binlog_order_commits": "a barrier would not cover all earlier commits",
}
_REQUIRED_VALUES = {
    "gtid_mode": "ON",
    "log_bin": "ON",
    "log_replica_updates": "ON",
    "binlog_format": "ROW",
    "relay_log_space_limit": "0",
    "replica_skip_errors": "OFF",
    "replica_exec_mode": "STRICT",
    "replica_preserve_commit_order": "ON",
    "innodb_force_recovery": "0",
    "offline_mode": "OFF",
    "performance_schema": "ON",
    "caching_sha2_password_enforce_storage_format": "OFF",
}
"""A variable that the server does not have passes the check."""
_FIXED_NAMES = frozenset(
    {*DURABILITY_OPTIONS, *REPLICATION_OPTIONS, *FENCING_OPTIONS, "init_file", "log_error"}
)
_PATH_NAMES = frozenset(
    {"log_bin", "relay_log", "gtid_mode", "enforce_gtid_consistency", "log_replica_updates"}
)
"""On the command line these have the values that the server keeps."""


def check_server(host: str, facts: ServerFacts, admin_accounts: Collection[str]) -> Iterator[Finding]:
    for problem in facts.host_problems:
        yield Finding("blocker", "host", host, problem)
    for check in (
        _check_settings(facts),
        _check_startup(facts),
        _check_option_lines(facts),
        _check_tls(facts),
        _check_accounts(facts, admin_accounts),
    ):
        for severity, code, message in check:
            yield Finding(severity, code, host, message)


def _check_settings(facts: ServerFacts) -> Iterator[tuple[Severity, str, str]]:
    variables = facts.variables
    if not variables["version"].startswith(("8.4.", "9.")):
        yield "blocker", "version", f"version={variables['version']} is neither MySQL 8.4 nor 9.x; upgrade it"
    if any(name.startswith(("rpl_semi_sync_master", "rpl_semi_sync_slave")) for name in variables):
        message = (
            "a deprecated semi-sync plugin is loaded; use rpl_semi_sync_source and rpl_semi_sync_replica"
        )
        yield "blocker", "plugin", message
    for name, risk in _CORRECTED_RISKS.items():
        if (value := variables.get(name, DURABILITY_OPTIONS[name])) != DURABILITY_OPTIONS[name]:
            yield "corrected", name, f"{name}={value}: {risk}"
    for name, expected in _REQUIRED_VALUES.items():
        if (value := variables.get(name, expected)) != expected:
            yield "blocker", name, f"{name}={value} is not supported; set it to {expected}"
    if facts.filters:
        yield "blocker", "filter", f"the filters {', '.join(facts.filters)} omit transactions; remove them"
    if facts.uncloned_tables:
        names = ", ".join(facts.uncloned_tables)
        yield "blocker", "storage_engine", f"a clone would lose the rows of {names}; convert them to InnoDB"
    if facts.x_session_count:
        message = (
            f"the write gate cannot disconnect its {facts.x_session_count} X Protocol sessions; end them"
        )
        yield "blocker", "x_protocol", message
    elif "mysqlx_port" in variables:
        message = (
            "X Protocol clients would bypass the write gate; allow none until a restart disables the plugin"
        )
        yield "warning", "x_protocol", message


def _check_startup(facts: ServerFacts) -> Iterator[tuple[Severity, str, str]]:
    if not facts.option_files:
        yield "blocker", "option_file", "the server reads no option file, so a restart cannot be fenced"
    if names := sorted(facts.command_line_names & _FIXED_NAMES - _PATH_NAMES):
        message = f"the command line sets {', '.join(names)}, which overrides the fence; use the option file"
        yield "blocker", "command_line", message
    if facts.option_plugins:
        libraries = ", ".join(facts.option_plugins)
        yield "blocker", "plugin", f"only an option loads the plugins {libraries}; use INSTALL PLUGIN"
    if facts.variables["relay_log_recovery"] == "ON":
        message = "relay_log_recovery=ON: a restart discards acknowledged transactions that are not applied"
        yield "corrected", "relay_log_recovery", message
    for name in ("socket", "pid_file"):
        if (path := facts.variables.get(name, "")).startswith(("/run/", "/var/run/")):
            message = (
                f"without the directory of {name}={path}, a restart uses another path; keep that directory "
                "with RuntimeDirectoryPreserve=yes in its service and an entry in tmpfiles.d"
            )
            yield "warning", "runtime_directory", message


def _check_option_lines(facts: ServerFacts) -> Iterator[tuple[Severity, str, str]]:
    if names := options.list_unsupported_options(facts):
        yield "blocker", "options", f"the lines of {', '.join(names)} cannot be kept; remove them"
    if names := options.list_replaced_options(facts):
        yield "corrected", "options", f"the next start uses ackctl's values of {', '.join(names)}"
    if paths := options.list_local_paths(facts):
        message = f"only this server keeps {', '.join(paths)}; for new replicas, add that to mysql.options"
        yield "warning", "options", message


def _check_tls(facts: ServerFacts) -> Iterator[tuple[Severity, str, str]]:
    if has_own_certificate(facts):
        if not facts.variables["ssl_ca"]:
            message = "ssl_cert is set without ssl_ca, against which replicas verify it; set ssl_ca"
            yield "blocker", "tls", message
        return
    # The cluster's certificate has an ECDSA key, and comes without an authority for client certificates.
    if (ciphers := facts.variables.get("ssl_cipher")) and "ECDSA" not in ciphers:
        message = f"ssl_cipher={ciphers} has no ECDSA cipher, which the cluster's certificate needs; add one"
        yield "blocker", "tls", message
    if accounts := [str(entry.account) for entry in facts.accounts if entry.requires_certificate]:
        message = (
            f"the client certificates of {', '.join(accounts)} would be refused once the generated "
            "certificate is replaced; set ssl_ca, ssl_cert and ssl_key to your own files"
        )
        yield "blocker", "tls", message


def _check_accounts(
    facts: ServerFacts, admin_accounts: Collection[str]
) -> Iterator[tuple[Severity, str, str]]:
    if not any(
        entry.account == facts.login and {"SUPER", "GRANT OPTION"} <= entry.privileges
        for entry in facts.accounts
    ):
        yield (
            "blocker",
            "login",
            f"{facts.login} lacks ALL ON *.* WITH GRANT OPTION; use another login, such as run/superuser.cnf",
        )
    # The operator has named the login. ackctl replaces the password of a released cluster's superuser.
    confirmed_names = {str(facts.login), f"{SUPERUSER}@localhost", *admin_accounts}
    for entry in facts.accounts:
        # The agent revokes these from root while a keyring is shared.
        key_privileges = sorted(entry.privileges & KEY_PRIVILEGES)
        if facts.has_keyring_file and key_privileges and str(entry.account) != f"{ROOT_USER}@localhost":
            message = (
                f"{entry.account} has {', '.join(key_privileges)}, and a rotation can lose a key if servers "
                "share the keyring file; rotate none before `ackctl restart`"
            )
            if str(entry.account) in confirmed_names:
                yield "warning", "key_rotation", message
            else:
                yield "blocker", "key_rotation", f"{message}. Revoke that, or pass it as --admin-account"
        if not (privileges := sorted(entry.privileges & _CONFIRMED_PRIVILEGES)):
            continue
        if str(entry.account) in confirmed_names:
            message = f"{entry.account} can bypass the gate or the log; use run/root.cnf for routine work"
            yield "warning", "admin_account", message
        else:
            message = (
                f"{entry.account} has {', '.join(privileges)}, so it can bypass the gate or the log; "
                f"revoke that, or pass --admin-account {entry.account} if no application uses it"
            )
            yield "blocker", "gate_bypass", message


def list_acker_uuids(primary: ServerFacts) -> set[str | None]:
    return {thread.replica_uuid for thread in primary.dump_threads if thread.is_acking}


def lacks_ackers(primary: ServerFacts) -> bool:
    ack_count = int(primary.variables.get("rpl_semi_sync_source_wait_for_replica_count", 1))
    return len(list_acker_uuids(primary)) < ack_count


def check_primary(host: str, facts: ServerFacts) -> Iterator[Finding]:
    if facts.variables.get("rpl_semi_sync_source_enabled") != "ON":
        yield Finding(
            "blocker", "semi_sync", host, "rpl_semi_sync_source_enabled is not ON; enable semi-sync"
        )
    elif lacks_ackers(facts):
        message = "too few replicas ack, so commits can succeed without acks until the replicas are moved"
        yield Finding("corrected", "semi_sync", host, message)
    if facts.dependent_tables:
        yield Finding("blocker", "generated_column", host, describe_dependent_tables(facts.dependent_tables))
    if facts.variables["read_only"] == "ON":
        yield Finding("blocker", "read_only", host, "the primary has read_only=ON; make it writable")
    for channel in facts.channels:
        if channel.name or channel.unapplied_set:
            message = (
                f"the primary has the replication channel {channel.name!r}; apply its relay log and reset it"
            )
            yield Finding("blocker", "channel", host, message)


def _get_visible_settings(facts: ServerFacts) -> dict[str, str]:
    native_password = {"mysql_native_password": "ON" if facts.has_native_password else "OFF"}
    return select_visible_values(facts.variables | native_password)


def check_replica(
    host: str, facts: ServerFacts, primary: ServerFacts, *, is_resumed: bool
) -> Iterator[Finding]:
    """`primary` must have been read after `facts`.

    An interrupted move leaves the receiver stopped, and its source's UUID is unknown until it reconnects.
    """
    problems = {}
    channel = facts.channels[0] if facts.channels else None
    if channel is None or len(facts.channels) > 1 or channel.name:
        problems["channel"] = "a replica needs the default replication channel and no other"
    elif not ((channel.is_receiver_running or is_resumed) and channel.is_applier_running):
        problems["channel"] = "the receiver or the applier is not running; repair replication"
    elif channel.source_uuid != primary.variables["server_uuid"] and (channel.source_uuid or not is_resumed):
        problems["channel"] = f"its source is {channel.source_uuid}; replicate directly from the primary"
    elif not channel.has_auto_position or channel.delay_seconds:
        problems["channel"] = "a replica needs SOURCE_AUTO_POSITION=1 and SOURCE_DELAY=0"
    if facts.applier_accounts:
        problems["applier_account"] = (
            f"PRIVILEGE_CHECKS_USER={', '.join(facts.applier_accounts)} can stop the applier at the first "
            "row of ackctl.markers; set it to NULL"
        )
    if errant_set := exclude_failover_marks(facts.held_set) - primary.held_set:
        problems["errant_gtids"] = (
            f"it holds {errant_set}, which the primary lacks; reconcile the data and commit those GTIDs as "
            "empty transactions on the primary, or omit this server"
        )
    marks, primary_marks = select_failover_marks(facts.held_set), select_failover_marks(primary.held_set)
    if unshared_marks := (marks - primary_marks) | (primary_marks - marks):
        problems["failover_marks"] = (
            f"only one of it and the primary has {unshared_marks}, and would refuse the other as its "
            "replica; add these GTIDs to gtid_purged on each server that lacks them"
        )
    if has_own_certificate(primary) and any(
        facts.variables[n] != primary.variables[n] for n in TLS_OPTION_NAMES
    ):
        problems["tls"] = f"{', '.join(TLS_OPTION_NAMES)} differ from the primary's; use the same paths"
    if has_own_certificate(facts) and not has_own_certificate(primary):
        problems["tls"] = "it has its own ssl_cert and the primary has none; configure both alike"
    values, primary_values = _get_visible_settings(facts), _get_visible_settings(primary)
    if differences := describe_value_differences(values, primary_values):
        problems["settings"] = (
            f"applications would see {', '.join(differences)} after a promotion; give both the same values"
        )
    for code, message in problems.items():
        yield Finding("blocker", code, host, message)
    if facts.variables["super_read_only"] != "ON":
        yield Finding("corrected", "super_read_only", host, "super_read_only=OFF: a client can write to it")


def check_replication_accounts(
    servers: Mapping[str, ServerFacts],
    member_users: Collection[str],
    shared_users: Collection[str],
) -> Iterator[Finding]:
    """`member_users` are the per-replica accounts of the members, and `shared_users` those to be locked."""
    member_uuids = {facts.variables["server_uuid"] for facts in servers.values()}
    for host, facts in servers.items():
        for thread in facts.dump_threads:
            is_member = thread.replica_uuid in member_uuids or thread.user in member_users
            if not is_member and (thread.is_acking or thread.user in shared_users):
                code, kind = (
                    ("unknown_acker", "acks") if thread.is_acking else ("unknown_replica", "replicates")
                )
                message = (
                    f"{thread.user} from {thread.client_address} {kind} but is not a listed server; "
                    "it will be disconnected and refused"
                )
                yield Finding("corrected", code, host, message)
        for entry in facts.accounts:
            if REPLICATION_PRIVILEGE not in entry.privileges:
                continue
            if entry.account.user in shared_users and entry.privileges & WRITE_PRIVILEGES:
                message = (
                    f"{entry.account} replicates and can also write, so it cannot be locked; "
                    "move its replicas to an account that only replicates"
                )
                yield Finding("blocker", "shared_account", host, message)
            elif entry.account.user not in shared_users and "SUPER" not in entry.privileges:
                message = (
                    f"{entry.account} has {REPLICATION_PRIVILEGE}; if a semi-sync replica ever uses it, "
                    "the agent closes the write gate to disconnect that replica"
                )
                yield Finding("warning", "replication_account", host, message)
