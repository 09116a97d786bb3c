"""Makes an agent crash at a step of a log cut. A file in its node directory enables each point once."""

import os
import sys
from pathlib import Path
from typing import Literal

from ackctl.agent.instance.instance import Instance
from ackctl.agent.storage import log_tail
from ackctl.engines.interface import LogTail
from ackctl.protocol.log.tail import CutTail

CutStep = Literal["stopped", "exported", "recorded", "truncated", "starting"]


def get_crash_point_path(node_directory: Path, step: CutStep) -> Path:
    return node_directory / f"crash-when-{step}"


def install_crash_points(node_directory: Path) -> None:
    export_tail, truncate_log = log_tail.export_tail, log_tail.truncate_log
    add_notice, prepare_engine = Instance.add_notice, Instance.prepare_engine

    def crash_if_enabled(step: CutStep) -> None:
        if (path := get_crash_point_path(node_directory, step)).exists():
            path.unlink()
            os.execv(sys.executable, sys.orig_argv)

    async def export_after_crash_point(instance: Instance, order: CutTail, tail: LogTail) -> None:
        crash_if_enabled("stopped")
        await export_tail(instance, order, tail)

    def add_notice_after_crash_point(self: Instance, kind: str, message: str) -> None:
        if kind == "tail_cut":
            crash_if_enabled("exported")
        add_notice(self, kind, message)

    def truncate_between_crash_points(tail: LogTail) -> None:
        crash_if_enabled("recorded")
        truncate_log(tail)
        crash_if_enabled("truncated")

    async def prepare_before_crash_point(self: Instance) -> None:
        await prepare_engine(self)
        if isinstance(self.configuration.tail_order, CutTail):
            crash_if_enabled("starting")

    log_tail.export_tail, log_tail.truncate_log = export_after_crash_point, truncate_between_crash_points
    Instance.add_notice = add_notice_after_crash_point  # type: ignore[method-assign]
    Instance.prepare_engine = prepare_before_crash_point  # type: ignore[method-assign]
