"""Damages the pages of a tablespace, and runs the page check on them."""

import asyncio
import os
import subprocess

from ackctl.engines.mysql.cloning.page_files import KeySource, TablespaceFiles


def overwrite_bytes(path, offset, content):
    """Return the previous content."""
    with path.open("r+b", buffering=0) as file:
        previous_content = os.pread(file.fileno(), len(content), offset)
        os.pwrite(file.fileno(), content, offset)
    return previous_content


def compute_verdict(path, keyring_path, checkpoint_lsn):
    check = TablespaceFiles(path.name, [path]).check_pages(KeySource(keyring_path, None))
    return check.compute_verdict(checkpoint_lsn)


def find_damaged_page(path, keyring_path, checkpoint_lsn):
    return next(iter(compute_verdict(path, keyring_path, checkpoint_lsn).damaged_numbers), None)


async def run_clone_check(recipient, donor=None):
    """Return the exit code and the error of the check before recovery."""
    command = recipient.engine.get_clone_check_command()
    stdin = recipient.engine.get_clone_check_input(donor.address) if donor else b""
    result = await asyncio.to_thread(subprocess.run, command, input=stdin, capture_output=True)
    return result.returncode, result.stderr.decode().strip()
