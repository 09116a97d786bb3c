"""The encryption of InnoDB's redo log. An array has one block in each row, and the headers are kept."""

from ackctl.engines.mysql.formats.key_record import TablespaceKey
from ackctl.engines.mysql.formats.pages import Flags, Pages, decrypt_rows, encrypt_rows

REDO_SPACE_ID = 0xFFFFFFF0
REDO_BLOCK_SIZE = 512
CHECKPOINT_LSN = slice(520, 528)
KEY_RECORD = slice(1072, 1183)
"""Both are in the header of a redo file."""

_WHOLE_BLOCKS, _TAIL = slice(12, 508), slice(-32, None)
"""InnoDB encrypts the first and then the second."""


def _find_encrypted(blocks: Pages) -> Flags:
    """The flag is the highest bit of the data's length."""
    return blocks[:, 4] >= 0x80


def decrypt_redo(blocks: Pages, key: TablespaceKey) -> None:
    if len(rows := blocks[are_encrypted := _find_encrypted(blocks)]):
        decrypt_rows(rows[:, _TAIL], key)
        decrypt_rows(rows[:, _WHOLE_BLOCKS], key)
        blocks[are_encrypted] = rows


def encrypt_redo(blocks: Pages, key: TablespaceKey) -> None:
    """Invert `decrypt_redo`, for any key and any content."""
    if len(rows := blocks[are_encrypted := _find_encrypted(blocks)]):
        encrypt_rows(rows[:, _WHOLE_BLOCKS], key)
        encrypt_rows(rows[:, _TAIL], key)
        blocks[are_encrypted] = rows
