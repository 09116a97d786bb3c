"""The preloaded data. It compresses and changes as the InnoDB pages of a payments schema do."""

import os
from pathlib import Path

PAGE_SIZE = 16 * 1024
DEFAULT_COMPRESSION_RATIO = 3.0
INDEX_PAGE_INTERVAL = 4
"""Every fourth page stands for an index with random keys. Transactions write those pages in turn."""
VERSION_SIZE = 8


def create_pages(size: int, compression_ratio: float) -> bytes:
    random_size = max(VERSION_SIZE, round(PAGE_SIZE / compression_ratio)) - VERSION_SIZE
    pages = (bytes(VERSION_SIZE) + os.urandom(random_size) for _ in range(0, size, PAGE_SIZE))
    return b"".join(page.ljust(PAGE_SIZE, b"\0") for page in pages)[:size]


def update_pages(path: Path, transaction_count: int) -> None:
    """Store in each index page how often it has been written. Only a donor needs that."""
    with path.open("r+b", buffering=0) as file:
        offsets = range(0, path.stat().st_size - VERSION_SIZE, INDEX_PAGE_INTERVAL * PAGE_SIZE)
        for index, offset in enumerate(offsets[:transaction_count]):
            version = len(range(index, transaction_count, len(offsets)))
            os.pwrite(file.fileno(), version.to_bytes(VERSION_SIZE), offset)
