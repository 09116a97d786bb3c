"""Runs the agent's `decide_gate` on a modelled primary."""

from msgspec.structs import replace

from ackctl.lab.model import database
from ackctl.lab.model.state import LOG_FAILED, Node, World, convert_to_gtid_set
from ackctl.protocol.configuration import PrimaryRole
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.gate_policy import (
    Closed,
    GateAction,
    GateState,
    GateStatus,
    Open,
    decide_gate,
)
from ackctl.protocol.node.lease import ReplicaProgress
from ackctl.protocol.timeouts import TIMEOUTS

_CURRENT_GRANT = ReplicaProgress(granted_at=0.0, held_set=EMPTY_GTID_SET)
EMPTY_ENGINE_STATUS = EngineStatus(
    incarnation="",
    held_set=EMPTY_GTID_SET,
    applied_set=EMPTY_GTID_SET,
    purged_set=EMPTY_GTID_SET,
    data_size=0,
    is_gate_open=False,
    is_read_only=False,
    is_log_failed=False,
    unsafe_settings=(),
    ack_count=None,
    fallback_count=0,
    allowed_replicas=frozenset(),
    connected_replicas=frozenset(),
    connected_acker_count=0,
    has_waiting_commits=False,
    ack_wait_count=0,
    ack_wait_seconds=0.0,
    retains_logs=False,
    source_address=None,
    is_source_connected=False,
    is_acking=False,
    is_applier_running=False,
    replication_error=None,
    lag_seconds=None,
)


def decide_node_gate(world: World, node: Node, role: PrimaryRole) -> tuple[Open | Closed, list[GateAction]]:
    """Only the phase outlives the call, because the schedule decides when timeouts end."""
    status = _read_gate_status(world, node)
    state, actions = decide_gate(GateState(phase=node.gate_phase), role, status, 0.0)
    if state.shortage_since is not None and not actions:
        state, actions = decide_gate(state, role, status, TIMEOUTS.reconnect_grace_period)
    return state.phase, actions


def _read_gate_status(world: World, node: Node) -> GateStatus:
    replicas = database.get_connected_replicas(world, node)
    acker_names = [replica.name for replica in replicas if database.is_acking(replica)]
    engine_status = replace(
        EMPTY_ENGINE_STATUS,
        held_set=convert_to_gtid_set(world.origins, node.held),
        applied_set=convert_to_gtid_set(world.origins, node.applied),
        is_gate_open=node.is_gate_open,
        is_log_failed=LOG_FAILED in node.conditions,
        connected_replicas=frozenset([replica.name for replica in replicas]),
        connected_acker_count=len(acker_names),
        has_waiting_commits=node.held != node.applied,
    )
    return GateStatus(
        engine=engine_status,
        replicas=dict.fromkeys(acker_names, _CURRENT_GRANT),
        released_at=node.released_at,
        has_barrier=bool(node.barrier) and not node.barrier & ~node.applied,
        # A marker hangs in a log that has failed.
        is_marker_pending=engine_status.is_log_failed or bool(node.barrier and node.held != node.applied),
    )
