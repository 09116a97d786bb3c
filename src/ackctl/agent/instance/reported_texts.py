"""The notices and texts of an observation. They can quote names that a client has chosen."""

import re
import time

from msgspec.structs import replace

from ackctl.protocol.backup import BackupProgress, BackupReport
from ackctl.protocol.observation import Notice, Observation
from ackctl.protocol.verification import VerificationReport

RECENT_NOTICE_COUNT = 8
_CONTROL_CHARACTER_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f]")


def append_notice(notices: tuple[Notice, ...], kind: str, message: str) -> tuple[Notice, ...]:
    """Keep the last notice of every kind too, since no controller may have recorded it yet."""
    # The wall clock keeps the sequence rising when a notice was reported but not stored.
    sequence = max(notices[-1].sequence + 1 if notices else 1, int(time.time() * 1000))
    notices += (Notice(sequence, kind, _mask_text(message)),)
    last_notices = {notice.kind: notice for notice in notices}
    older_notices = (item for item in notices[:-RECENT_NOTICE_COUNT] if item is last_notices[item.kind])
    return (*older_notices, *notices[-RECENT_NOTICE_COUNT:])


def _mask_text(text: str) -> str:
    return _CONTROL_CHARACTER_PATTERN.sub("?", text)


def mask_report(report: VerificationReport) -> VerificationReport:
    differences = tuple(
        replace(difference, table=_mask_text(difference.table), key_range=_mask_text(difference.key_range))
        for difference in report.differences
    )
    return replace(report, differences=differences, error=report.error and _mask_text(report.error))


def mask_backup_errors(
    report: BackupReport | None, progress: BackupProgress | None
) -> tuple[BackupReport | None, BackupProgress | None]:
    return (
        report and replace(report, error=report.error and _mask_text(report.error)),
        progress and replace(progress, blocker=progress.blocker and _mask_text(progress.blocker)),
    )


def mask_control_characters(observation: Observation) -> Observation:
    """Replace the characters that an operator's terminal would execute."""
    clone, progress = observation.clone, observation.verification_progress
    archive = observation.archive
    return replace(
        observation,
        archive=replace(archive, error=_mask_text(archive.error)) if archive and archive.error else archive,
        warnings=tuple(map(_mask_text, observation.warnings)),
        clone=replace(clone, error=_mask_text(clone.error)) if clone and clone.error else clone,
        verification_progress=replace(progress, blocker=_mask_text(progress.blocker))
        if progress and progress.blocker
        else progress,
        activities={
            kind: replace(activity, detail=_mask_text(activity.detail)) if activity.detail else activity
            for kind, activity in observation.activities.items()
        },
        **{
            name: _mask_text(text)
            for name in (
                "error",
                "storage_error",
                "preparation_blocker",
                "preparation_error",
                "clone_precondition_error",
            )
            if (text := getattr(observation, name))
        },
    )
