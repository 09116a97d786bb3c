"""Takes a share of one core. Arguments: the core, the share, and `steady` or `noise`.

`noise` runs at real-time priority, in episodes of random intensity that all cores have in common.
"""

import os
import random
import sys
import time

MEAN_BUSY_DURATIONS = {"steady": 0.001, "noise": 0.01}
MEAN_EPISODE_DURATION = 2.0
MAX_SHARE = 0.9


def occupy_core(core: int, share: float, mode: str) -> None:
    os.sched_setaffinity(0, {core})
    if mode == "noise":
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    episodes, episode_end = random.Random(0), time.monotonic()
    while True:
        episode_end += episodes.expovariate(1 / MEAN_EPISODE_DURATION)
        episode_share = min(MAX_SHARE, episodes.expovariate(1 / share)) if mode == "noise" else share
        while (started_at := time.monotonic()) < episode_end:
            duration = random.expovariate(1 / MEAN_BUSY_DURATIONS[mode])
            busy_until = time.process_time() + duration
            while time.process_time() < busy_until:
                pass
            time.sleep(max(0.0, min(started_at + duration / episode_share, episode_end) - time.monotonic()))


if __name__ == "__main__":
    occupy_core(int(sys.argv[1]), float(sys.argv[2]), sys.argv[3])
