"""Run a controller that exits before, and after, the first store write of each kind of step.

Usage: crashing_controller.py CONFIG MARKER_DIRECTORY [CRASH_POINT...]. The default is every crash point.
An exit after a write precedes the sending of its configurations, and an exit before a write follows the
sending of the previous ones.
"""

import os
import sys
from pathlib import Path

from ackctl.controller.main import run_controller
from ackctl.controller.reconcile import reconciler

CRASH_EXIT_CODE = 77


def install_crash_points(marker_directory, selected_names):
    advance_record, commit_cluster = reconciler.advance_record, reconciler.commit_cluster
    step_kinds = []

    def crash_once(position, kinds):
        markers = [marker_directory / f"{position}-{kind}" for kind in kinds]
        markers = [marker for marker in markers if not selected_names or marker.name in selected_names]
        if new_markers := [marker for marker in markers if not marker.exists()]:
            for marker in new_markers:
                marker.touch()
            os._exit(CRASH_EXIT_CODE)

    def record_step_kinds(*arguments):
        progress = advance_record(*arguments)
        step_kinds[:] = [step.kind for step in progress.steps]
        return progress

    async def commit_with_crashes(*arguments, **keywords):
        # A status request plans too, and can replace `step_kinds` during the commit.
        kinds = tuple(step_kinds)
        crash_once("before", kinds)
        if is_committed := await commit_cluster(*arguments, **keywords):
            crash_once("after", kinds)
        return is_committed

    reconciler.advance_record, reconciler.commit_cluster = record_step_kinds, commit_with_crashes


if __name__ == "__main__":
    install_crash_points(Path(sys.argv[2]), sys.argv[3:])
    run_controller(Path(sys.argv[1]))
