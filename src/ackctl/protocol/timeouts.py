"""The seconds of all timeouts that depend on each other.

tests/protocol/test_timeouts.py has their inequalities. None of them bounds work that grows with the data.
A duration that no other depends on stays beside its code.
"""

from msgspec import Struct


class Timeouts(Struct, frozen=True, kw_only=True):
    # The primary's lease (rule 13)
    lease: float = 1.75
    """A primary serves for this long after it last knew that K ackers were unfenced."""
    grant: float = 2.0
    """An acker's agent reports a grant for this long, and a promotion waits for its end."""
    gate_closure: float = 0.25
    """Assumed to cover different clock rates, and the time that an agent needs to close the gate."""
    lease_renewal_age: float = 0.75
    """A lease that no grant or commit has renewed for this long is overdue, and is renewed with a marker."""
    lease_exchange_interval: float = 0.25
    lease_report_retention: float = 10.0
    overdue_lease_poll_interval: float = 0.05
    max_counted_poll_interval: float = 0.25
    """A longer interval between two gate decisions is a pause of the agent, not a delay of the replicas."""
    blocked_marker: float = 0.5
    """A marker that is not logged by then is blocked on the primary, not by its ackers."""
    connection_evidence_age: float = 0.75
    """The age of the renewal that TCP acknowledgements give."""
    tcp_retransmission: float = 0.25
    """Assumed of the kernel."""

    # The write gate
    reconnect_grace_period: float = 0.5
    """An acker that reconnects in this time delays writes but fails none."""
    min_contact_duration: float = 3.0
    """Reports must arrive for this long to end an isolation, because a healed partition delivers old ones."""
    log_probe_interval: float = 1.0
    """While one session commits for this long, a marker shows whether the log still accepts other commits."""
    blocked_log: float = 2.0
    """Waiting commits that keep a marker or a login out for this long are released behind the closed gate."""
    silent_replica: float = 8.0
    """A donor disconnects a replica that has received nothing for this long while a commit waits for it."""
    log_write_stall: float = 5.0
    write_refusal: float = 3.0
    """Load balancers queue new writers for this long after a closure, which covers a lowering of K."""

    # Replication
    replication_heartbeat_interval: float = 0.5
    receive_stall: float = 1.5
    replication: float = 3.0
    """A receiver that hears nothing for this long treats the source as lost and reconnects."""
    source_agent_loss: float = 1.5
    unleased_source: float = 1.5
    """This long after the expiry of a primary's lease, its replicas serve only if a controller answers."""

    # An agent's polls of its engine
    busy_primary_poll_interval: float = 0.1
    idle_primary_poll_interval: float = 0.5
    busy_replica_poll_interval: float = 0.5
    idle_replica_poll_interval: float = 1.0

    # Between agents and controllers
    keepalive_interval: float = 0.5
    """An agent sends a report, empty if need be, at least this often."""
    host_loss: float = 2.0
    """The default of the controller's `host_timeout`."""
    controller_lease: int = 3
    """The default of the controller's `lease_ttl`."""
    controller_lease_renewal_interval: float = 0.5
    controller_probe: float = 4.0
    """While its primary's agent is lost, a replica serves only if a controller answers in this time."""
    recovery_deferral: float = 10.0
    """Without a controller, a crashed primary recovers with its tail after this long (rule 15)."""

    # Failure detection and failover
    failure_grace_period: float = 3.0
    """A replica may be disconnected or unreachable for this long before it counts as failed."""
    agent_return: float = 9.0
    """The wait for the agent of a primary that still replicates. A restart of the agent takes 1 to 3 s."""
    primary_isolation: float = 5.0
    """A primary that the controller reaches is replaced once its replicas are disconnected for this long."""
    fence: float = 1.0
    """The wait for reachable replicas beyond the quorum. One that is passed over may need a rebuild."""
    failover: float = 5.0
    """After this long a failover reports `blocked`, or passes over a candidate that cannot apply."""
    lock_preemption: float = 3.0
    """A lock may block a fenced applier for this long."""
    rebuild_penalty: float = 4.5
    """An election accepts this long without writes to avoid the rebuild of one replica."""
    max_unobserved_duration: float = 30.0
    """A process that has ended in a longer gap between its agent's observations counts as a failed copy."""
    host_return: float = 10.0
    """The wait for a needed primary whose host does not answer. Its recovery has no time limit."""
    urgent_replacement: float = 10.0
    """Takes the role of `replace_after` while writes are stopped."""

    # Switchover
    long_write: float = 1.0
    """A switchover does not begin while a write is this old."""
    running_write: float = 1.25
    """A planned change to read-only waits this long for running writes. New writes are queued meanwhile."""
    switchover: float = 5.0
    """From the order to become read-only to the rollback."""

    # The previous three on a slow disk, where commits take seconds and queue for each other's rows
    slow_disk_long_write: float = 30.0
    slow_disk_running_write: float = 3.0
    """The sessions are ended afterward, because a later attempt would meet the same queues."""
    slow_disk_switchover: float = 10.0

    @property
    def lease_renewal(self) -> float:
        """From the moment at which a lease is overdue to its expiry."""
        return self.lease - self.lease_renewal_age


TIMEOUTS = Timeouts()
