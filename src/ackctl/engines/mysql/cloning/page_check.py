"""Verifies the pages of a received clone before its recovery. MySQL copies a damaged page without an error.

It runs as a process of its own, which prints the first damaged page.
"""

import os
import sys
from pathlib import Path

from ackctl.engines.mysql.cloning.deferred_pages import DeferredPages, save_deferred_pages
from ackctl.engines.mysql.cloning.page_files import CloneLayout, KeyServer, KeySource, read_check_input

_CHECKPOINT_LSN_OFFSET = 520


def find_clone_damage(layout: CloneLayout, donor: KeyServer | None) -> str | None:
    """Save what can be decided only after recovery, which includes a tablespace without its key."""
    with Path(layout.redo_directory, "#innodb_redo.#clone/#ib_redo0").open("rb") as file:
        checkpoint_lsn = int.from_bytes(os.pread(file.fileno(), 8, _CHECKPOINT_LSN_OFFSET))
    keys, deferred = KeySource(Path(layout.keyring_path), donor), []
    for files in layout.list_tablespaces(is_receiving=True):
        verdict = (check := files.check_pages(keys)).compute_verdict(checkpoint_lsn)
        if verdict.damaged_numbers:
            return f"page {verdict.damaged_numbers[0]} of {files.name} is damaged"
        if verdict.deferred_numbers or not verdict.is_complete:
            numbers = verdict.deferred_numbers if verdict.is_complete else None
            deferred.append(DeferredPages(files.name, check.tablespace.space_id, numbers))
    save_deferred_pages(layout, deferred)
    return None


if __name__ == "__main__":
    sys.exit(find_clone_damage(*read_check_input()))
