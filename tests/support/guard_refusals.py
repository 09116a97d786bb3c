"""Unsafe changes of a ready cluster: db-1 is the primary, and db-2 to db-4 ack at K=2 with floor 1."""

import ast
import functools
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from ackctl.controller.preview.agents import ModeledAgents
from ackctl.protocol import record_updates
from ackctl.protocol.safety.guard import UnsafeTransitionError, check_step
from ackctl.protocol.safety.invariant import Member
from ackctl.protocol.steps import Step
from tests.support.planned_cluster import PlannedCluster

NOW = 100.0


@functools.cache
def create_ready_cluster():
    return PlannedCluster(replicas=3, ack_count=2)


def get_member(name):
    return Member(name, f"new-{name}")


def set_record(**changes):
    return lambda record: replace(record, **changes)


def set_spec(**changes):
    return lambda record: replace(record, spec=replace(record.spec, **changes))


def set_durability(**changes):
    return lambda record: record_updates.update_durability(record, **changes)


def set_instance(name, **changes):
    return lambda record: record_updates.update_instance(record, name, **changes)


def configure_instance(name, **changes):
    return lambda record: record_updates.configure_instance(record, name, **changes)


def configure_primary(**changes):
    return lambda record: record_updates.configure_primary(record, NOW, **changes)


def apply_edits(record, edits):
    """An edit is a step, or a function of a record."""
    for edit in edits:
        record = edit.apply(record, NOW) if isinstance(edit, Step) else edit(record)
    return record


def create_state(edits, reports):
    """Return the edited record and observations that confirm it.

    `reports` maps an instance to the fields in which its observation differs, or to None if it has none.
    """
    cluster = create_ready_cluster()
    record = apply_edits(cluster.record, edits)
    observations = ModeledAgents(record, cluster.get_observations()).create_observations(record, NOW)
    return record, {
        name: replace(observation, **changes)
        for name, observation in observations.items()
        if (changes := reports.get(name, {})) is not None
    }


@dataclass(frozen=True)
class Refusal:
    message: str
    edits: Sequence
    setup: Sequence = ()
    reports: Mapping = field(default_factory=dict)
    check: Callable = check_step

    def __str__(self):
        return self.message

    def assert_refused(self):
        """Return the file name and the line of the check that refuses `edits`."""
        before, observations = create_state(self.setup, self.reports)
        after = apply_edits(before, self.edits)
        with pytest.raises(UnsafeTransitionError, match=re.escape(self.message)) as raised:
            self.check(before, after, observations)
        entry = [entry for entry in raised.traceback if entry.name != "require"][-1]
        return entry.path.name, entry.lineno + 1


def find_untested_checks(paths, refusals):
    checks = {
        (path.name, node.lineno)
        for path in paths
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Call) and ast.unparse(node.func) in ("require", "UnsafeTransitionError")
    }
    assert checks
    return sorted(checks - {refusal.assert_refused() for refusal in refusals})
