"""Prints the part of a data directory's size that the page codec leaves of a sample.

It holds keys and clear pages, so it runs as a process of its own. It reads keys only from a keyring file.
"""

import bisect
import itertools
from pathlib import Path

import msgspec
import numpy as np

from ackctl.engines.mysql.cloning.page_files import CloneLayout, KeySource, read_check_input
from ackctl.engines.mysql.formats.pages import MAX_PAGE_SIZE, Tablespace, decrypt_pages
from ackctl.engines.mysql.formats.record_planes import encode_planes

SAMPLE_COUNT = 32
SAMPLE_SIZE = 512 * 1024


def measure_link_share(layout: CloneLayout) -> float:
    """Encode blocks at even distances over all files."""
    keys, tablespaces = (
        KeySource(Path(layout.keyring_path), None),
        layout.list_tablespaces(is_receiving=False),
    )
    sizes = (sum(path.stat().st_size for path in files.paths) for files in tablespaces)
    offsets, shares = [0, *itertools.accumulate(sizes)], []
    for position in range(0, offsets[-1], offsets[-1] // SAMPLE_COUNT + 1):
        files = tablespaces[index := bisect.bisect_right(offsets, position) - 1]
        tablespace = Tablespace.from_first_page(first_page := files.read_bytes(0, MAX_PAGE_SIZE))
        buffer = np.empty((SAMPLE_SIZE // tablespace.page_size, tablespace.page_size), np.uint8)
        size = files.read_into(buffer, (position - offsets[index]) // SAMPLE_SIZE * SAMPLE_SIZE)
        if len(pages := buffer[: size // tablespace.page_size]):
            if key := keys.find_key(tablespace, first_page):
                pages = decrypt_pages(pages, key)
            shares.append(len(msgspec.msgpack.encode(encode_planes(pages))) / pages.size)
    return sum(shares) / len(shares)


if __name__ == "__main__":
    print(measure_link_share(read_check_input()[0]))
