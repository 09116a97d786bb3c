"""Verifies the pages of a received clone before its recovery. MySQL copies a damaged page without an error.

It reads each tablespace that has not passed the check in the stream. It runs as a process of its own, which
prints the first damaged page.
"""

import sys
from pathlib import Path

from ackctl.engines.mysql.cloning.deferred_pages import DeferredPages, save_deferred_pages
from ackctl.engines.mysql.cloning.page_files import CloneLayout, KeyServer, KeySource, read_check_input
from ackctl.engines.mysql.cloning.stream_check import RESULT_NAME, read_passed_tablespaces
from ackctl.engines.mysql.formats.pages import MAX_PAGE_SIZE, Tablespace, parse_first_lsn
from ackctl.engines.mysql.formats.redo_blocks import CHECKPOINT_LSN


def find_clone_damage(layout: CloneLayout, donor: KeyServer | None) -> str | None:
    """Save what can be decided only after recovery, which includes a tablespace without its key."""
    with Path(layout.redo_directory, "#innodb_redo.#clone/#ib_redo0").open("rb") as file:
        checkpoint_lsn = int.from_bytes(file.read(CHECKPOINT_LSN.stop)[CHECKPOINT_LSN])
    passed = read_passed_tablespaces(Path(layout.runtime_directory, RESULT_NAME), checkpoint_lsn)
    keys, deferred = KeySource(Path(layout.keyring_path), donor), []
    for files in layout.list_tablespaces(is_receiving=True):
        tablespace = Tablespace.from_first_page(first_page := files.read_bytes(0, MAX_PAGE_SIZE))
        # The stream numbers the pages of each file from 0.
        verdict = passed.get((tablespace, parse_first_lsn(first_page))) if len(files.paths) == 1 else None
        verdict = verdict or files.check_pages(keys).compute_verdict(checkpoint_lsn)
        if verdict.damaged_numbers:
            return f"page {verdict.damaged_numbers[0]} of {files.name} is damaged"
        if verdict.deferred_numbers or not verdict.is_complete:
            numbers = verdict.deferred_numbers if verdict.is_complete else None
            deferred.append(DeferredPages(files.name, tablespace.space_id, numbers))
    save_deferred_pages(layout, deferred)
    return None


if __name__ == "__main__":
    sys.exit(find_clone_damage(*read_check_input()))
