"""Values that follow their files, so that credentials can change without a restart."""

import logging
import os
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from ackctl.transport.settings import SettingsError

ValueT = TypeVar("ValueT")

RECHECK_INTERVAL = 1.0
"""Seconds between the checks of whether an open connection's credentials are still valid."""


def _read_identity(path: str) -> tuple[int, int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_ctime_ns, status.st_size


class FileBackedValue(Generic[ValueT]):
    """Only the first load raises. Files that are unusable later, as in mid-copy, leave the last value."""

    def __init__(
        self, paths: Sequence[str], load_value: Callable[[], ValueT], *, is_logged: bool = True
    ) -> None:
        self._paths, self._load_value, self._is_logged = paths, load_value, is_logged
        self._identities = list(map(_read_identity, paths))
        self._value = load_value()

    def get_value(self) -> ValueT:
        if (identities := list(map(_read_identity, self._paths))) != self._identities:
            self._identities = identities
            try:
                self._value = self._load_value()
            except SettingsError as error:
                if self._is_logged:
                    logging.getLogger(__name__).error("keeps the previous credentials: %s", error)
        return self._value
