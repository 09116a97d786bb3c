"""What an operator declares. Durations are seconds, sizes bytes, rates bytes per second."""

from typing import Literal

from msgspec import UNSET, Struct, UnsetType

MAX_REPLICA_COUNT = 8
DEFAULT_MAX_LOG_SIZE = 1024**4

EngineName = Literal["sim", "mysql"]


class SimSettings(Struct, frozen=True, tag="sim", tag_field="engine", forbid_unknown_fields=True):
    data_size: int = 0
    """Preloaded when the cluster is created."""
    link_bandwidth: int = 1024**3
    log_retention: int = 256 * 1024**2
    sync_before_ack: bool = True
    """False gives MySQL's behavior: a replica acks a transaction that it has not fsynced."""
    apply_rate: int = 0
    """The transactions that a replica applies in a second. 0 is unlimited."""
    long_transaction_duration: float = 0.0
    """The time that a replica needs to apply a write to a key that starts with `long:`."""
    start_time: float = 0.1
    recovery_time: float = 0.2
    """Added to `start_time` when the instance has data, as after a clone or a crash."""


class MysqlSettings(Struct, frozen=True, tag="mysql", tag_field="engine", forbid_unknown_fields=True):
    options: dict[str, str] = {}
    """Additional server options."""


EngineSettings = SimSettings | MysqlSettings


class ClusterSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    engine: EngineName
    replicas: int
    ack_count: int
    ack_floor: int
    commit_timeout: float = 1.0
    max_clone_rate: int = 200 * 1000**2
    removal_retention: float = 3600.0
    replace_after: float = 600.0
    """A replica that is unhealthy for this duration is replaced."""
    max_replica_lag: float = 2.0
    """The lag at which a replica is caught up, and above which it is drained if a fresher one serves."""
    clone_stall_timeout: float = 60.0
    """A clone without progress for this duration is stalled. See `planner.cloning` for its retry."""
    drain_timeout: float = 60.0
    """How long a switchover or a stop waits for the work of clients."""
    warm_up_timeout: float = 600.0
    """How long a new or restarted replica may load its cache before it serves."""
    cross_zone_acks: bool = False
    """Only replicas outside the primary's zone ack."""
    zones: tuple[str, ...] | UnsetType = UNSET
    """The zones that may receive new instances. The default is every zone."""
    max_log_size: int | UnsetType = UNSET
    """The log that each instance keeps, apart from what another member needs."""
    switchover_window: str | UnsetType = UNSET
    """Confines planned switchovers to a daily window, such as "02:00-04:00 Europe/Berlin"."""
    labels: dict[str, str] = {}
    sim: SimSettings = SimSettings()
    mysql: MysqlSettings = MysqlSettings()

    def get_max_log_size(self) -> int:
        if self.max_log_size is not UNSET:
            return self.max_log_size
        return self.sim.log_retention if self.engine == "sim" else DEFAULT_MAX_LOG_SIZE

    @property
    def engine_settings(self) -> EngineSettings:
        return self.sim if self.engine == "sim" else self.mysql


class HostSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    address: str
    """The agent's host:port."""
    zone: str = "default"
    slots: int = 4
