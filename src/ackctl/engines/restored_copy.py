"""The marker of a restored copy that has passed its page check, and that no controller knows yet."""

from pathlib import Path

from ackctl.engines.interface import InstanceContext


def get_restore_marker_path(context: InstanceContext) -> Path:
    return context.data_directory / ".ackctl-restored"
