"""Client histories that a test writes out in full."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from ackctl.lab.load import ClusterLoad, History, Outcome
from ackctl.lab.load.history import WRITE_DTYPE


class Write(NamedTuple):
    write_id: int
    scheduled: float
    finished: float
    outcome: Outcome = Outcome.SUCCEEDED
    text: str = "a"
    number: int = 0
    ack_count: int = 1
    key: int = 0
    is_probe: bool = False


def create_history(writes: Sequence[Write], load: ClusterLoad | None = None) -> History:
    """Each write is sent when it is scheduled."""
    texts = sorted({write.text for write in writes})
    array = np.zeros(len(writes), WRITE_DTYPE)
    for field in Write._fields:
        if field != "text":
            array[field] = [getattr(write, field) for write in writes]
    array["sent"] = array["scheduled"]
    array["text_index"] = [texts.index(write.text) for write in writes]
    return History(load or ClusterLoad("test", 1), 0, array[np.argsort(array["finished"])], texts)
