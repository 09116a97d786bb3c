import pytest
from msgspec.structs import replace

from ackctl.protocol.timeouts import TIMEOUTS


def evaluate_inequalities(t):
    """Return, by the property that it protects, whether each inequality holds for the timeouts `t`."""
    return {
        "a deposed primary's gate closes before the last grant ends": t.lease + t.gate_closure <= t.grant,
        "an expiry is noticed within the grant's margin": 2 * t.overdue_lease_poll_interval <= t.gate_closure,
        # A grant returns the timestamp of the previous exchange, and is used until the next one arrives.
        "grants renew a lease without markers": 2 * t.lease_exchange_interval < t.lease_renewal_age,
        "a blocked marker is recognized before the lease expires": t.blocked_marker < t.lease_renewal,
        "an unreachable peer has caused a retransmission": (
            t.replication_heartbeat_interval + t.tcp_retransmission <= t.connection_evidence_age
        ),
        "TCP evidence lasts until the next decision": (
            t.connection_evidence_age + t.max_counted_poll_interval < t.lease
        ),
        "an ordinary poll of a busy primary is no pause": (
            t.busy_primary_poll_interval <= t.max_counted_poll_interval
        ),
        "an acker can reconnect before the lease expires": t.reconnect_grace_period < t.lease_renewal,
        "the reports that end an isolation are retained": t.min_contact_duration < t.lease_report_retention,
        "a probe precedes the report of a stalled log": t.log_probe_interval < t.log_write_stall,
        "waiting commits are released before the log counts as failed": t.blocked_log < t.log_write_stall,
        "a receiver reconnects before it is disconnected, and no repair clone waits for that": (
            t.replication < t.silent_replica < t.urgent_replacement
        ),
        "one late heartbeat is no stall": 2 * t.replication_heartbeat_interval < t.receive_stall,
        "the agent notices a silent source before the engine": t.receive_stall < t.replication,
        # The clock of the activities counts at most `idle_replica_poll_interval` between two polls.
        "one pause of a host is no stall": t.idle_replica_poll_interval < t.receive_stall,
        "the clock of the activities counts every ordinary poll": (
            max(t.idle_primary_poll_interval, t.busy_replica_poll_interval) <= t.idle_replica_poll_interval
        ),
        "a busy replica has noticed a silent source when the controller loses its host": (
            t.busy_replica_poll_interval + t.receive_stall <= t.host_loss
        ),
        "one late exchange does not lose an agent": 2 * t.lease_exchange_interval < t.source_agent_loss,
        "the replicas have lost a host when the controller has": (
            max(t.source_agent_loss, t.receive_stall) <= t.host_loss
        ),
        "replicas keep serving through a late renewal": t.lease_renewal <= t.unleased_source,
        "new writers wait until K can be lowered": t.failure_grace_period <= t.write_refusal,
        "one late keepalive does not lose a host": 2 * t.keepalive_interval < t.host_loss,
        "replicas keep serving through the loss of a controller": (
            t.controller_lease + t.keepalive_interval < t.controller_probe
        ),
        "the next controller can still order a tail cut": (
            t.controller_lease + t.host_loss < t.recovery_deferral
        ),
        "an acker fails no sooner than a receiver reconnects": t.replication <= t.failure_grace_period,
        "a replica fails before it is replaced": t.failure_grace_period < t.urgent_replacement,
        "the replicas are judged before an agent is given up": t.failure_grace_period < t.agent_return,
        "a lower K is tried before a failover": t.failure_grace_period < t.primary_isolation,
        "an ordinary failover is never reported as blocked": t.fence + t.grant < t.failover,
        "a failover outlasts the stop of a connecting receiver": t.fence + t.replication < t.failover,
        "an operator sees the wait for a primary's host": t.failover < t.host_return,
        "one late renewal does not cost a controller its shards": (
            2 * t.controller_lease_renewal_interval < t.controller_lease
        ),
        "a failover to a ready replica ends no session": t.fence + t.grant <= t.lock_preemption,
        "a lock is ended before its replica is passed over": t.lock_preemption < t.rebuild_penalty,
        "a stuck candidate is passed over before the failover blocks": t.rebuild_penalty < t.failover,
        "a restart of the agent keeps a log continuous": t.agent_return < t.max_unobserved_duration,
        "a write that did not delay a switchover has time to end": t.long_write < t.running_write,
        "a slow disk's switchover outlasts its wait": t.slow_disk_running_write < t.slow_disk_switchover,
        "no write since the disk became slow is long": t.slow_disk_switchover < t.slow_disk_long_write,
        "a switchover outlasts its wait for running writes": t.running_write < t.switchover,
    }


def find_violations(timeouts):
    return [name for name, holds in evaluate_inequalities(timeouts).items() if not holds]


def test_timeouts_meet_their_inequalities():
    assert find_violations(TIMEOUTS) == []


@pytest.mark.parametrize("name", TIMEOUTS.__struct_fields__)
def test_every_timeout_is_bounded_by_another(name):
    value = getattr(TIMEOUTS, name)
    assert any(find_violations(replace(TIMEOUTS, **{name: value * factor})) for factor in (0.01, 100))
