"""Reads `ServerFacts` from a foreign server. It changes nothing."""

import asyncio
import os
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec
import psutil
from cryptography import x509

from ackctl.config.mysql_options import normalize_option_name
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.accounts.privileges import GRANT_TABLE_ACCESS, read_grants
from ackctl.engines.mysql.checks.dependent_tables import list_dependent_tables
from ackctl.engines.mysql.checks.effective_settings import NATIVE_PASSWORD_QUERY
from ackctl.engines.mysql.configuration.files import PLUGIN_LIBRARIES
from ackctl.engines.mysql.configuration.imported import Account, find_server_process
from ackctl.engines.mysql.configuration.installation import FILE_COMPONENT
from ackctl.engines.mysql.configuration.option_check import find_option_error, read_extension_variables
from ackctl.engines.mysql.connection.credentials import IS_OWN_USER
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.connection.variables import read_whole_values
from ackctl.engines.mysql.replica.replication import get_unapplied_set
from ackctl.engines.mysql.server.dump_threads import read_dump_threads
from ackctl.engines.mysql.status import find_log_number_error
from ackctl.engines.mysql.takeover.messages import AccountFacts, Channel, ServerFacts
from ackctl.engines.mysql.takeover.option_lines import read_option_lines
from ackctl.engines.mysql.takeover.options import GENERATED_CERTIFICATE_NAME, get_cluster_options
from ackctl.protocol.gtid import GtidSet
from ackctl.transport.addresses import format_address

_FILE_SOURCES = ("GLOBAL", "SERVER", "EXPLICIT", "EXTRA", "USER")
_WILDCARD_ADDRESSES = {"*", "0.0.0.0", "::"}
_SECRET_PATTERN = re.compile(
    r"(?!.*(native|sha2|sha256|validate|expired)_password$)"
    r".*[_.](password|passwd|passphrase|pwd|pin|secret|secret_id|secret_key|token)"
)
"""The exceptions are switches."""
_FACT_QUERIES = """
    SELECT variable_name AS name, variable_source AS source, variable_path AS path
        FROM performance_schema.variables_info WHERE variable_source != 'COMPILED';
    SELECT LOWER(filter_name) AS name FROM performance_schema.replication_applier_filters
        WHERE filter_rule != ''
        UNION SELECT LOWER(filter_name) FROM performance_schema.replication_applier_global_filters
        WHERE filter_rule != '';
    SELECT DISTINCT plugin_library AS name FROM information_schema.plugins
        WHERE plugin_status = 'ACTIVE'
        AND plugin_library NOT IN (SELECT dl FROM mysql.plugin UNION SELECT '');
    SELECT CONCAT(table_schema, '.', table_name) AS name FROM information_schema.tables
        WHERE table_schema NOT IN ('mysql', 'performance_schema', 'information_schema')
        AND engine != 'InnoDB' LIMIT 10;
    SELECT CURRENT_USER() AS name;
    SELECT privilege_checks_user AS name FROM performance_schema.replication_applier_configuration
        WHERE privilege_checks_user IS NOT NULL;
    SHOW REPLICA STATUS;
    SELECT @@global.gtid_owned AS gtid_set;
    SELECT @@global.gtid_executed AS gtid_set
"""
_KEYRING_QUERY = (
    f"SELECT 1 FROM performance_schema.keyring_component_status WHERE status_value = '{FILE_COMPONENT}'"
)
_X_SESSION_QUERY = "SHOW GLOBAL STATUS LIKE 'Mysqlx_sessions'"
_PRIVILEGE_QUERIES = f"""
    SELECT user AS user, host AS host, ssl_type IN ('X509', 'SPECIFIED') AS requires_certificate
        FROM mysql.user
        WHERE account_locked = 'N' AND NOT {IS_OWN_USER} ORDER BY user, host;
    SELECT grantee AS grantee, privilege_type AS privilege FROM information_schema.user_privileges
        UNION SELECT grantee, 'GRANT OPTION' FROM information_schema.user_privileges
            WHERE is_grantable = 'YES'
        UNION SELECT grantee, privilege_type FROM information_schema.schema_privileges
        UNION SELECT grantee, privilege_type FROM information_schema.table_privileges
        UNION SELECT grantee, privilege_type FROM information_schema.column_privileges;
    SELECT from_user AS from_user, from_host AS from_host, to_user AS to_user, to_host AS to_host
        FROM mysql.role_edges
"""


async def read_variables(session: Session) -> dict[str, str]:
    rows = await session.execute("SHOW GLOBAL VARIABLES")
    return await read_whole_values(
        session, (row for row in rows if not _SECRET_PATTERN.fullmatch(row["Variable_name"]))
    )


def find_process(variables: Mapping[str, str]) -> psutil.Process:
    if process := find_server_process(Path(variables["datadir"])):
        return process
    raise EngineError(
        f"the agent sees no mysqld process with datadir={variables['datadir']}; "
        "run the agent as the server's user, in the same container"
    )


async def inspect_server(session: Session, bind_host: str, advertised_host: str | None) -> ServerFacts:
    variables = await read_variables(session)
    process = find_process(variables)
    arguments = [argument[2:].partition("=") for argument in process.cmdline() if argument.startswith("--")]
    command_line = {normalize_option_name(name): value for name, _, value in arguments}
    (
        sources,
        filters,
        plugins,
        tables,
        (login,),
        applier_accounts,
        channels,
        (owned,),
        (executed,),
    ) = await session.execute_batch(_FACT_QUERIES)
    held_set = GtidSet.parse(executed["gtid_set"])
    for channel in channels:
        held_set |= GtidSet.parse(channel["Retrieved_Gtid_Set"])
    # A replica can hold a commit that still waits for acks on the primary.
    held_set |= GtidSet.parse(re.sub(r"#[0-9]+", "", owned["gtid_set"]))
    option_files = _list_option_files(command_line, sources)
    login_user, _, login_host = login["name"].rpartition("@")
    option_lines = await asyncio.to_thread(read_option_lines, process)
    secret_names = {name for name, _ in option_lines if _SECRET_PATTERN.fullmatch(name)}
    facts = ServerFacts(
        address=format_address(advertised_host or bind_host, int(variables["port"])),
        variables=variables,
        configured_names=frozenset(row["name"] for row in sources),
        runtime_names=frozenset(row["name"] for row in sources if row["source"] == "DYNAMIC"),
        command_line_names=frozenset(
            re.sub(r"^(loose_)?((disable|enable)_)?", "", name).replace("slave", "replica")
            for name in command_line
        ),
        option_files=option_files,
        held_set=held_set,
        channels=tuple(map(_convert_channel, channels)),
        dump_threads=tuple((await read_dump_threads(session)).values()),
        accounts=await _read_accounts(session),
        login=Account(login_user, login_host),
        filters=(*(row["name"] for row in filters), *await _read_log_filters(session, variables)),
        option_plugins=tuple(row["name"] for row in plugins if row["name"] not in PLUGIN_LIBRARIES.values()),
        uncloned_tables=tuple(row["name"] for row in tables),
        dependent_tables=tuple(await list_dependent_tables(session)),
        x_session_count=sum(int(row["Value"]) for row in await session.execute(_X_SESSION_QUERY)),
        host_problems=tuple(_find_host_problems(process, variables, command_line, option_files, bind_host)),
        applier_accounts=tuple(row["name"] for row in applier_accounts),
        has_native_password=(await session.execute(NATIVE_PASSWORD_QUERY))[0]["value"] == "ON",
        option_lines=tuple(line for line in option_lines if line[0] not in secret_names),
        has_keyring_file=bool(await session.execute(_KEYRING_QUERY)),
    )
    problems = [
        f"the option {name} is a secret, which cannot be carried over; remove it"
        for name in sorted(secret_names)
    ]
    known_names = await read_extension_variables(session)
    if error := await asyncio.to_thread(
        find_option_error, process.exe(), get_cluster_options(facts), known_names
    ):
        problems.append(f"mysqld would reject the options at the next start: {error}")
    return msgspec.structs.replace(facts, host_problems=(*facts.host_problems, *problems))


def _list_option_files(command_line: Mapping[str, str], sources: list[Row]) -> tuple[str, ...]:
    paths = {row["path"] for row in sources if row["source"] in _FILE_SOURCES and row["path"]}
    # The end of a --defaults-file overrides every file that it includes.
    if os.path.isabs(path := command_line.get("defaults_file", "")):
        return (path,)
    return tuple(sorted(paths))


def _convert_channel(row: Row) -> Channel:
    return Channel(
        name=row["Channel_Name"],
        source_uuid=row["Source_UUID"],
        user=row["Source_User"],
        is_receiver_running=row["Replica_IO_Running"] != "No",
        is_applier_running=row["Replica_SQL_Running"] == "Yes",
        has_auto_position=bool(row["Auto_Position"]),
        delay_seconds=row["SQL_Delay"],
        unapplied_set=get_unapplied_set(row),
    )


async def _read_log_filters(session: Session, variables: Mapping[str, str]) -> list[str]:
    if not variables["version"].startswith(("8.4.", "9.")):
        return []
    rows = await session.execute("SHOW BINARY LOG STATUS")
    return [name.lower() for row in rows for name in ("Binlog_Do_DB", "Binlog_Ignore_DB") if row[name]]


async def _read_accounts(session: Session) -> tuple[AccountFacts, ...]:
    users, grants, edges = await session.execute_batch(_PRIVILEGE_QUERIES)
    privileges, roles = defaultdict(set), defaultdict(set)
    for row in grants:
        privileges[row["grantee"]].add(row["privilege"])
    for (user, host), names in (await read_grants(session)).bypass_privileges.items():
        privileges[f"'{user}'@'{host}'"] |= names & {GRANT_TABLE_ACCESS}
    for row in edges:
        roles[f"'{row['to_user']}'@'{row['to_host']}'"].add(f"'{row['from_user']}'@'{row['from_host']}'")
    role_list = re.sub(r"['`\s]", "", await session.read_value("SELECT @@global.mandatory_roles"))
    role_names = (role.partition("@") for role in role_list.split(",") if role)
    mandatory_roles = {f"'{user}'@'{host or '%'}'" for user, _, host in role_names}

    def collect_privileges(account: Account) -> frozenset[str]:
        grantees = {f"'{account.user}'@'{account.host}'", *mandatory_roles}
        while new_grantees := {role for grantee in grantees for role in roles[grantee]} - grantees:
            grantees |= new_grantees
        return frozenset(privilege for grantee in grantees for privilege in privileges[grantee])

    accounts = {Account(row["user"], row["host"]): bool(row["requires_certificate"]) for row in users}
    return tuple(
        AccountFacts(account, collect_privileges(account), requires_certificate)
        for account, requires_certificate in accounts.items()
    )


def _is_generated_certificate(path: Path) -> bool:
    try:
        return "_Auto_Generated_" in x509.load_pem_x509_certificate(path.read_bytes()).issuer.rfc4514_string()
    except (OSError, ValueError):
        return False


def _find_host_problems(
    process: psutil.Process,
    variables: Mapping[str, str],
    command_line: Mapping[str, str],
    option_files: tuple[str, ...],
    bind_host: str,
) -> Iterator[str]:
    if (uid := process.uids().effective) != os.geteuid():
        yield f"mysqld runs with uid={uid} and the agent with uid={os.geteuid()}; run the agent as that user"
    if not os.access(program := process.exe(), os.X_OK):
        yield f"the server's program {program} no longer exists; restart it with the installed release"
    for path in option_files:
        if not os.access(path, os.W_OK):
            yield f"the agent cannot write the option file {path}; make it writable for uid={os.geteuid()}"
    if problem := find_log_number_error(variables["log_bin_index"]):
        yield problem
    certificate_path = Path(variables["datadir"], GENERATED_CERTIFICATE_NAME)
    if variables["ssl_cert"] == certificate_path.name and not _is_generated_certificate(certificate_path):
        yield (
            f"MySQL did not generate {certificate_path}; "
            "to keep it, set ssl_ca, ssl_cert and ssl_key to absolute paths"
        )
    if "defaults_group_suffix" in command_line:
        yield "--defaults-group-suffix shares the option file with other servers; give this one its own file"
    if variables["log_error"] == "stderr" or "log_sink_internal" not in variables["log_error_services"]:
        yield "the error log is not a file, so the agent cannot detect a shutdown; set log_error"
    if not {*_WILDCARD_ADDRESSES, bind_host} & set(variables["bind_address"].split(",")):
        yield f"bind_address={variables['bind_address']} excludes the agent's bind_host={bind_host}"
