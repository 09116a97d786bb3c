"""A status and a role in, the agent's actions out."""

import pytest
from msgspec.structs import replace

from ackctl.lab.model.gate import EMPTY_ENGINE_STATUS
from ackctl.protocol.configuration import FENCED_ROLE, Peer, PrimaryRole, ReplicaRole, WriteMode
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.node.roles import RoleAction, find_role_differences, plan_transition

REPLICAS = frozenset({"db-2", "db-3"})
FENCED = replace(EMPTY_ENGINE_STATUS, is_read_only=True, retains_logs=True)
SERVING_REPLICA = replace(FENCED, is_gate_open=True, source_address="old", keeps_readers=False)
PRIMARY = replace(FENCED, is_read_only=False, is_gate_open=True, ack_count=2, allowed_replicas=REPLICAS)
PRIMARY_ROLE = PrimaryRole(ack_count=2, commit_timeout=1.0, allowed_replicas=REPLICAS)
SERVING_ROLE = ReplicaRole(Peer("db-2", "new", ""), serving=True)
EFFECTS = {
    RoleAction.CLOSE_GATE: {"is_gate_open": False},
    RoleAction.STOP_RECEIVER: {"source_address": None},
    RoleAction.DRAIN_COMMITS: {"is_read_only": True, "has_waiting_commits": False},
}

CASES = {
    "no change": (PRIMARY, PRIMARY_ROLE, ""),
    "a failover sets K before it permits writes": (
        FENCED,
        PRIMARY_ROLE,
        "end_blocking_sessions set_allow_list set_ack_count set_writable",
    ),
    "a promotion waits for the backlog": (
        replace(FENCED, held_set=GtidSet.parse("a:1")),
        PRIMARY_ROLE,
        "end_blocking_sessions await_applier",
    ),
    "a switchover keeps the target's readers": (
        SERVING_REPLICA,
        replace(PRIMARY_ROLE, allowed_replicas=frozenset()),
        "end_blocking_sessions stop_receiver set_ack_count admit_markers",
    ),
    "a denial precedes a lower K": (
        PRIMARY,
        replace(PRIMARY_ROLE, ack_count=1, allowed_replicas=frozenset({"db-2"})),
        "set_allow_list set_ack_count",
    ),
    "semi-sync is restored behind a closed gate": (
        replace(PRIMARY, ack_count=None),
        PRIMARY_ROLE,
        "close_gate set_ack_count",
    ),
    "commits drain behind a closed gate": (
        replace(PRIMARY, has_waiting_commits=True),
        replace(PRIMARY_ROLE, write_mode=WriteMode.READ_ONLY),
        "close_gate drain_commits",
    ),
    "a fence closes the gate before it disables semi-sync": (
        PRIMARY,
        FENCED_ROLE,
        "close_gate disable_semi_sync set_read_only set_allow_list",
    ),
    "a read-only primary keeps its sessions": (
        replace(PRIMARY, is_read_only=True),
        SERVING_ROLE,
        "disable_semi_sync set_read_only set_allow_list switch_source",
    ),
    "a replica flushes before it serves": (
        replace(FENCED, skips_fsync=True, is_applier_ordered=False),
        SERVING_ROLE,
        "set_fsync_mode order_applier set_source open_gate",
    ),
}


@pytest.mark.parametrize(("status", "role", "expected"), CASES.values(), ids=CASES)
def test_transition_has_the_expected_actions(status, role, expected):
    source_address = "new" if role == SERVING_ROLE else None
    assert bool(find_role_differences(role, source_address, status)) == bool(expected)
    transition = plan_transition(role, source_address, status, is_demotion_prepared=False)
    names, reply = [], None
    with pytest.raises(StopIteration):
        while action := transition.send(reply):
            names.append(action.name.lower())
            reply = status = replace(status, **EFFECTS.get(action, {}))
    assert " ".join(names) == expected
