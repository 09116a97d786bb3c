"""Confine planned switchovers to `switchover_window`. Failovers ignore it."""

from ackctl.config.times import format_time, parse_window
from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.reasons import AwaitingSwitchoverWindow, Wait
from ackctl.protocol.steps import AbortSwitchover, StartSwitchover
from ackctl.protocol.view import ClusterView


def confine_switchovers(view: ClusterView, decisions: Decisions) -> Decisions:
    """Filter the `decisions` of a cluster that has no gated switchover."""
    text, switchover = view.record.spec.switchover_window, view.record.switchover
    if not text or (window := parse_window(text)).is_open(view.now):
        yield from decisions
        return
    # Only an operator who overrides the window requests a switchover outside it.
    is_planned = switchover is not None and not switchover.is_for_slow_disk
    if switchover and is_planned and (switchover.is_automatic or window.is_open(switchover.requested_at)):
        yield AbortSwitchover(f"switchover_window={text!r} has closed")
    opens_at = window.find_open_time(view.now)
    wait = Wait(AwaitingSwitchoverWindow(view.record.name, format_time(opens_at)), opens_at)
    for decision in decisions:
        yield wait if isinstance(decision, StartSwitchover) else decision
