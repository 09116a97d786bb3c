"""What an operator declares. Durations are seconds, sizes bytes, rates bytes per second."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

MAX_REPLICA_COUNT = 8
DEFAULT_MAX_LOG_SIZE = 1024**4

ENCRYPTION_OPTION_NAMES = (
    "default_table_encryption",
    "innodb_redo_log_encrypt",
    "innodb_undo_log_encrypt",
    "binlog_encryption",
)

EngineName = Literal["sim", "mysql"]


class SimSettings(Struct, frozen=True, tag="sim", tag_field="engine", forbid_unknown_fields=True):
    data_size: Annotated[int, Meta(description="Preloaded when the cluster is created.")] = 0
    link_bandwidth: int = 1024**3
    log_retention: int = 256 * 1024**2
    sync_before_ack: Annotated[
        bool,
        Meta(
            description="False gives MySQL's behavior: a replica acks a transaction that it has not fsynced."
        ),
    ] = True
    apply_rate: Annotated[
        int, Meta(description="The transactions that a replica applies in a second. 0 is unlimited.")
    ] = 0
    long_transaction_duration: Annotated[
        float,
        Meta(description="The time that a replica needs to apply a write to a key that starts with `long:`."),
    ] = 0.0
    start_time: float = 0.1
    recovery_time: Annotated[
        float,
        Meta(description="Added to `start_time` when the instance has data, as after a clone or a crash."),
    ] = 0.2
    compression_ratio: Annotated[
        float | UnsetType,
        Meta(description="Of the preloaded data. The default is 3, and 1 is incompressible."),
    ] = UNSET


class MysqlOverride(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    host_labels: Annotated[dict[str, str], Meta(description="The labels that a host must all have.")]
    options: Annotated[dict[str, str], Meta(description="These replace `mysql.options` of the same name.")]


class MysqlSettings(Struct, frozen=True, tag="mysql", tag_field="engine", forbid_unknown_fields=True):
    options: Annotated[dict[str, str], Meta(description="Additional server options.")] = {}
    encryption: Annotated[
        bool | UnsetType, Meta(description="Encrypts new tables, and the redo, undo, binary and relay logs.")
    ] = UNSET
    overrides: Annotated[
        tuple[MysqlOverride, ...] | UnsetType,
        Meta(description="Options by host class. The last matching override wins."),
    ] = UNSET

    def get_server_options(self) -> dict[str, str]:
        return self.options | dict.fromkeys(ENCRYPTION_OPTION_NAMES if self.encryption else (), "ON")


EngineSettings = SimSettings | MysqlSettings


class BackupSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    url: Annotated[str, Meta(description="s3://BUCKET/PREFIX, or file:///PATH on a volume of every host.")]
    interval: Annotated[float, Meta(description="The time from the start of one backup to the next.")] = (
        86400.0
    )
    retention: Annotated[float, Meta(description="How far back a restore can go.")] = 35 * 86400.0
    # A seed saves time where the link limits a clone. It is off because it is slower where CPU is the limit,
    # and a hung storage delays the clone. See "Seeding" in journal/decisions/base-backups.md.
    seed_clones: Annotated[
        bool, Meta(description="A clone that is no repair takes the unchanged pages from the last backup.")
    ] = False


class ClusterSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    engine: EngineName
    replicas: int
    ack_count: int
    ack_floor: int
    commit_timeout: float = 1.0
    max_clone_rate: int = 200 * 1000**2
    removal_retention: float = 3600.0
    replace_after: Annotated[
        float, Meta(description="A replica that is unhealthy for this duration is replaced.")
    ] = 600.0
    max_replica_lag: Annotated[
        float,
        Meta(
            description="The lag at which a replica is caught up, and above which it is drained if a "
            "fresher one serves."
        ),
    ] = 2.0
    clone_stall_timeout: Annotated[
        float,
        Meta(
            description="A clone without progress for this duration is stalled. See `planner.cloning` for"
            " its retry."
        ),
    ] = 60.0
    drain_timeout: Annotated[
        float, Meta(description="How long a switchover or a stop waits for the work of clients.")
    ] = 60.0
    warm_up_timeout: Annotated[
        float, Meta(description="How long a new or restarted replica may load its cache before it serves.")
    ] = 600.0
    cross_zone_acks: Annotated[bool, Meta(description="Only replicas outside the primary's zone ack.")] = (
        False
    )
    zones: Annotated[
        tuple[str, ...] | UnsetType,
        Meta(description="The zones that may receive new instances. The default is every zone."),
    ] = UNSET
    primary_zones: Annotated[
        tuple[str, ...] | UnsetType,
        Meta(description="The zones in which the primary should run. The default is every zone."),
    ] = UNSET
    host_labels: Annotated[
        dict[str, str] | UnsetType, Meta(description="The labels that the host of a new instance must have.")
    ] = UNSET
    max_log_size: Annotated[
        int | UnsetType,
        Meta(description="The log that each instance keeps, apart from what another member needs."),
    ] = UNSET
    switchover_window: Annotated[
        str | UnsetType,
        Meta(
            description='Confines planned switchovers to a daily window, such as "02:00-04:00 Europe/Berlin".'
        ),
    ] = UNSET
    verify_interval: Annotated[
        float | UnsetType,
        Meta(description="The time from one comparison of all rows to the next. The default is none."),
    ] = UNSET
    max_failover_lag: Annotated[
        float | UnsetType,
        Meta(
            description="The primary delays commits so that each acker can apply its backlog in this "
            "duration. The default is none."
        ),
    ] = UNSET
    # That bounds a failover's duration. It is off by default, because it trades commits for recovery time.
    # Set it where an outage costs more than a slower peak (journal/decisions/flow-control.md).
    backup: Annotated[BackupSpec | UnsetType, Meta(description="The default is no backup.")] = UNSET
    labels: dict[str, str] = {}
    sim: SimSettings = SimSettings()
    mysql: MysqlSettings = MysqlSettings()

    def is_primary_zone(self, zone: str) -> bool:
        return not self.primary_zones or zone in self.primary_zones

    def get_max_log_size(self) -> int:
        if self.max_log_size is not UNSET:
            return self.max_log_size
        return self.sim.log_retention if self.engine == "sim" else DEFAULT_MAX_LOG_SIZE

    @property
    def engine_settings(self) -> EngineSettings:
        """The settings on a host that matches no override."""
        return self.sim if self.engine == "sim" else replace(self.mysql, overrides=UNSET)


class HostSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    address: Annotated[str, Meta(description="The agent's host:port.")]
    zone: str = "default"
    slots: int = 4
    labels: Annotated[dict[str, str] | UnsetType, Meta(description="The host's class.")] = UNSET
    memory: Annotated[
        int | UnsetType, Meta(description="Placement reserves each instance's buffer pool against it.")
    ] = UNSET
    disk_bandwidth: Annotated[int | UnsetType, Meta(description="Each way. By default it is learned.")] = (
        UNSET
    )
    disk_iops: Annotated[int | UnsetType, Meta(description="Each way. By default it is learned.")] = UNSET
    link_bandwidth: Annotated[int | UnsetType, Meta(description="Each way. By default it is learned.")] = (
        UNSET
    )
