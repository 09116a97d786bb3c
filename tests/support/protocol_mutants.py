"""Mutants of the planner and the modelled agent. Each lacks one protocol rule."""

import contextlib
import copy
from collections.abc import Callable, Iterator
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from ackctl.lab.model import agent, safety
from ackctl.protocol import record_updates, steps
from ackctl.protocol.configuration import FENCED_ROLE, WriteMode
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.planner import acks, election, removal, replication, switchover
from ackctl.protocol.safety import guard
from ackctl.protocol.steps import promotion
from ackctl.protocol.view import ClusterView


class Mutant(NamedTuple):
    owner: object
    attribute: str
    replacement: Callable[..., object]
    """Called with the original function and then its arguments."""


MUTANTS: dict[str, Mutant] = {}


def register_mutant(owner, attribute):
    def register(replacement):
        MUTANTS[replacement.__name__] = Mutant(owner, attribute, replacement)
        return replacement

    return register


def apply_guarded_mutant(name: str) -> contextlib.AbstractContextManager[object]:
    owner, attribute, replacement = MUTANTS[name]
    original = getattr(owner, attribute)
    return mock.patch.object(owner, attribute, lambda *arguments: replacement(original, *arguments))


@contextlib.contextmanager
def apply_mutant(name: str) -> Iterator[None]:
    """Disable the guard and the invariant check too, so that only a broken promise exposes the mutant."""
    with (
        apply_guarded_mutant(name),
        mock.patch.object(guard, "check_step", lambda *_: None),
        mock.patch.object(safety, "check_invariant", lambda *_: None),
    ):
        yield


@register_mutant(agent, "accept_configuration")
def rule_1_accept_lower_version(original, node, configuration):
    is_new = node.configuration is None or node.configuration.version != configuration.version
    node.configuration = configuration
    return is_new


@register_mutant(ClusterView, "get_evidence")
def rule_2_ignore_confirmed_version(original, view, instance):
    return view.get_live_observation(instance)


@register_mutant(agent, "create_incarnation_id")
def rule_3_reuse_incarnation(original, node):
    return f"{node.name}-run1"


@register_mutant(replication, "plan_attachment")
def rule_4_ack_outside_ack_set(original, view, primary, role):
    view = copy.copy(view)
    view.is_acker = lambda _: True
    return original(view, primary, role)


@register_mutant(record_updates, "detach_instance")
def rule_5_drop_member_without_barrier(original, *arguments):
    record = original(*arguments)
    return record_updates.update_durability(
        record, ack_set=record.durability.active_members, retiring=frozenset()
    )


@register_mutant(steps.RaiseAckCount, "apply")
def rule_6_raise_min_ack_count_without_barrier(original, step, record, now):
    return record_updates.update_durability(original(step, record, now), min_ack_count=step.ack_count)


@register_mutant(steps.LowerAckCount, "apply")
def rule_7_keep_min_ack_count(original, step, record, now):
    return replace(original(step, record, now), durability=record.durability)


@register_mutant(acks, "_needs_degradation")
def rule_7_ignore_floor(original, view, *arguments):
    view = copy.copy(view)
    view.record = replace(view.record, spec=replace(view.record.spec, ack_floor=1))
    return original(view, *arguments)


@register_mutant(agent, "apply_primary_role")
def rule_8_admit_every_replica(original, world, node, role):
    original(world, node, replace(role, allowed_replicas=frozenset(world.nodes)))


@register_mutant(election._Election, "decide")
def rule_9_fence_one_member_too_few(original, self):
    self.durability = replace(self.durability, min_ack_count=self.durability.min_ack_count + 1)
    return original(self)


@register_mutant(election._Election, "_get_holders")
def rule_9_promote_any_member(original, self, instances, required_set):
    return original(self, instances, EMPTY_GTID_SET)[:1]


@register_mutant(election._Election, "decide")
def rule_9_read_sets_without_fencing(original, self):
    view = self.view
    for replica in view.replicas:
        if replica.configuration.role == FENCED_ROLE and (observation := view.get_live_observation(replica)):
            self.fenced[replica.name] = observation
    self.fenced_ackers = [
        replica
        for replica in view.replicas
        if replica.member in self.durability.ack_set and replica.name in self.fenced
    ]
    return original(self)


@register_mutant(removal, "_plan_with_proof")
def rule_10_remove_without_proof(original, view, primary, instance, step_type):
    return step_type(instance.name, steps.RemovalProof(EMPTY_GTID_SET, ()))


@register_mutant(switchover, "_plan_handover")
def rule_11_promote_without_final_barrier(original, view, primary, target):
    if evidence := view.get_evidence(target):
        return steps.Promote(target.member, evidence.held_set)
    return original(view, primary, target)


@register_mutant(agent, "apply_primary_role")
def rule_11_confirm_read_only_while_writes_wait(original, world, node, role):
    """Disable semi-sync without closing the sessions."""
    if role.write_mode is WriteMode.READ_ONLY:
        for write in node.waiting_writes:
            safety.record_success(world, node, write)
    original(world, node, role)


@register_mutant(steps.MarkExposed, "apply")
def ignore_exposure(original, step, record, now):
    record = original(step, record, now)
    return record_updates.update_durability(record, is_exposed=False, passed_barrier=record.version)


@register_mutant(acks, "plan_ack_count")
def raise_ack_count_before_catch_up(original, view, primary):
    record = view.record
    if (
        0
        < record.established_ack_count
        <= record.ack_count
        < record.spec.ack_count
        <= len(view.get_ready_ackers())
    ):
        yield steps.RaiseAckCount(record.spec.ack_count)
    yield from original(view, primary)


@register_mutant(promotion, "_assign_primary_role")
def rule_12_commit_before_catch_up(original, record, name, now):
    return record_updates.configure_primary(original(record, name, now), now, write_mode=WriteMode.WRITABLE)


@register_mutant(promotion, "_assign_primary_role")
def rule_12_fall_below_a_reached_floor(original, record, name, now):
    return original(replace(record, ack_count=record.durability.min_ack_count), name, now)


@register_mutant(agent, "set_skips_fsync")
def rule_14_count_without_flush(original, node, skips_fsync):
    original(node, skips_fsync or node.is_unsynced)
