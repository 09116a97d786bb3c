"""A disk of limited bandwidth, and CPU steal. Both need root."""

import contextlib
import fcntl
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

LOOP_CTL_ADD, LOOP_CTL_REMOVE = 0x4C80, 0x4C81
DISK_SIZE = 64 * 1024**3
THROTTLE_DIRECTORY = Path("/sys/fs/cgroup/blkio")
"""The root of cgroup v1, whose limits include the kernel's writeback."""
MEAN_STEAL_DURATION = 0.01
MEAN_EPISODE_DURATION = 2.0


@contextlib.contextmanager
def mount_disk(directory: Path) -> Iterator[Callable[[int], None]]:
    """Mount ext4 on a new loop device in memory. Yield a function that limits its bytes/s each way."""
    index = random.SystemRandom().randrange(1000, 100_000)
    device = f"/dev/loop{index}"

    def limit_bandwidth(bandwidth: int) -> None:
        number = Path(f"/sys/block/loop{index}/dev").read_text().strip()
        for direction in ("read", "write"):
            (THROTTLE_DIRECTORY / f"blkio.throttle.{direction}_bps_device").write_text(
                f"{number} {bandwidth}"
            )

    def remove_device() -> None:
        with contextlib.suppress(OSError):
            fcntl.ioctl(control, LOOP_CTL_REMOVE, index)

    with contextlib.ExitStack() as stack:
        control = stack.enter_context(Path("/dev/loop-control").open("rb"))
        image = stack.enter_context(tempfile.NamedTemporaryFile(dir="/dev/shm"))
        image.truncate(DISK_SIZE)
        fcntl.ioctl(control, LOOP_CTL_ADD, index)
        stack.callback(remove_device)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0", image.name], check=True)
        subprocess.run(["mount", "-o", f"loop={device}", image.name, directory], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        stack.callback(limit_bandwidth, 0)
        yield limit_bandwidth


@contextlib.contextmanager
def steal_cpu_time(share: float) -> Iterator[None]:
    """Take a mean `share` of each permitted core, in episodes that all cores have in common."""
    seed = random.SystemRandom().randrange(2**32)
    with contextlib.ExitStack() as stack:
        for core in os.sched_getaffinity(0) if share else ():
            command = [sys.executable, __file__, str(core), str(share), str(seed)]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        yield


def occupy_core(core: int, share: float, seed: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    episodes, episode_end, parent_pid = random.Random(seed), time.monotonic(), os.getppid()
    while os.getppid() == parent_pid:
        episode_end += episodes.expovariate(1 / MEAN_EPISODE_DURATION)
        episode_share = min(0.9, episodes.expovariate(1 / share))
        while time.monotonic() < episode_end:
            duration = random.expovariate(1 / MEAN_STEAL_DURATION)
            busy_until = time.monotonic() + duration
            while time.monotonic() < busy_until:
                pass
            time.sleep(max(0.0, min(duration * (1 / episode_share - 1), episode_end - time.monotonic())))


if __name__ == "__main__":
    occupy_core(int(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3]))
