"""What a controller and an agent exchange while they import a server. None holds the operator's login."""

from msgspec import Struct

from ackctl.engines.mysql.configuration.imported import Account, OwnOption
from ackctl.engines.mysql.server.dump_threads import DumpThread
from ackctl.engines.mysql.takeover.report import StepKind
from ackctl.protocol.configuration import Configuration
from ackctl.protocol.gtid import GtidSet

INSPECTION_PATH = "/v1/adoption/inspect"
STEP_PATH = "/v1/adoption/step"
STEP_TIMEOUT = 60.0


class AccountFacts(Struct, frozen=True):
    account: Account
    privileges: frozenset[str]
    """At every level, also through roles."""
    requires_certificate: bool = False


class Channel(Struct, frozen=True, kw_only=True):
    name: str
    source_uuid: str
    user: str
    is_receiver_running: bool
    is_applier_running: bool
    has_auto_position: bool
    delay_seconds: int
    unapplied_set: GtidSet


class ServerFacts(Struct, frozen=True, kw_only=True):
    address: str
    """Where the other members will reach the server."""
    variables: dict[str, str]
    configured_names: frozenset[str]
    """The variables that do not have their built-in default."""
    runtime_names: frozenset[str]
    """Those among `configured_names` that SET GLOBAL has changed. Not each of them is also an option."""
    command_line_names: frozenset[str]
    option_files: tuple[str, ...]
    held_set: GtidSet
    channels: tuple[Channel, ...]
    dump_threads: tuple[DumpThread, ...]
    accounts: tuple[AccountFacts, ...]
    """The unlocked accounts, except those of MySQL and ackctl."""
    login: Account
    filters: tuple[str, ...]
    option_plugins: tuple[str, ...]
    """The active plugin libraries that only an option loads."""
    uncloned_tables: tuple[str, ...]
    x_session_count: int
    host_problems: tuple[str, ...]
    """Why the agent could not manage the process or its files."""
    applier_accounts: tuple[str, ...] = ()
    """The PRIVILEGE_CHECKS_USER of each channel that has one."""
    has_native_password: bool = False
    dependent_tables: tuple[str, ...] = ()
    """They store or check a value that depends on the session."""
    option_lines: tuple[tuple[str, str], ...] = ()
    """The names and values in the option files and on the command line, in order, except secrets."""
    has_keyring_file: bool = False


class InspectionRequest(Struct, frozen=True):
    login_file: str


class ServerPlan(Struct, frozen=True, kw_only=True):
    host: str
    instance: str
    address: str
    server_uuid: str
    local_options: dict[str, str]
    """The options that stay with this server, such as its paths and its server_id."""
    option_files: tuple[str, ...]
    locked_accounts: frozenset[Account]
    replaces_certificate: bool
    own_options: tuple[OwnOption, ...] = ()


class StepRequest(Struct, frozen=True, kw_only=True):
    kind: StepKind
    login_file: str
    server: ServerPlan
    configuration: Configuration
