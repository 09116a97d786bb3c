"""Emulated hosts. Each has a cpuset, a network namespace on a bridge, and ext4 on a loop device in memory."""

import contextlib
import os
import signal
import struct
import subprocess
import sys
import uuid
from collections.abc import Sequence
from pathlib import Path

from ackctl.lab.waiting import wait_until
from benchmarks.reference.parameters import Limit, Parameters, Side, assign_cores
from benchmarks.reference.sandbox import CPUSET_DIRECTORY, add_loop_device

ROOT_DIRECTORY = Path("/run/reference")
"""On a tmpfs that only this run sees. The path is short, because it is part of the servers' socket paths."""
BRIDGE_ADDRESS = "192.0.2.254"
ZONES = "abc"
DISK_SIZE = 128 * 1024**3
SECTOR_SIZE = 512
IOPS_REQUEST_KIB = 16
UNLIMITED_BANDWIDTH = 1e12
PACKET_SIZE = 9000
LINK_BURST_DURATION = 0.001
LINK_QUEUE_DURATION = 0.05
THROTTLE_DIRECTORY = Path("/sys/fs/cgroup/blkio")
"""The root of cgroup v1, whose limits include the kernel's writeback."""


def run_commands(*commands: str, pass_fds: Sequence[int] = ()) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True, pass_fds=pass_fds)


class Cpuset:
    def __init__(self, directory: Path, cores: list[int]) -> None:
        self.directory = directory
        self.cores = cores
        directory.mkdir()
        (directory / "cpuset.mems").write_text((CPUSET_DIRECTORY / "cpuset.mems").read_text())
        self.set_cores(cores)

    def set_cores(self, cores: list[int]) -> None:
        (self.directory / "cpuset.cpus").write_text(",".join(map(str, cores)))

    def list_pids(self) -> list[int]:
        return [int(pid) for pid in (self.directory / "cgroup.procs").read_text().split()]


class Disk:
    def __init__(self, run_directory: Path, name: str, limit: Limit) -> None:
        """An image that exists in `run_directory` is used as it is."""
        self._limit = limit
        self._bandwidth_path = ROOT_DIRECTORY / f"{name}.bandwidth"
        self.image_path = image_path = run_directory / f"{name}.image"
        if not image_path.exists():
            with image_path.open("wb") as image:
                image.truncate(DISK_SIZE)
            options = "assume_storage_prezeroed=1,nodiscard"
            run_commands(f"mkfs.ext4 -q -T largefile -J size=256 -E {options} {image_path}")
        device_name = add_loop_device(run_directory)
        self.device, self._sysfs = f"/dev/{device_name}", Path("/sys/block", device_name)
        if limit == "queue":
            run_commands(f"losetup --direct-io=on {self.device} {self._start_queue(image_path)}")
        else:
            run_commands(f"losetup {self.device} {image_path}")
        # A cloud volume has no volatile cache, so an fsync sends it no flush.
        (self._sysfs / "queue/write_cache").write_text("write through")

    def _start_queue(self, image_path: Path) -> Path:
        path = ROOT_DIRECTORY / image_path.name
        path.touch()
        self._bandwidth_path.write_bytes(struct.pack("d", UNLIMITED_BANDWIDTH))
        with Path("/dev/fuse").open("r+b", buffering=0) as connection:
            descriptor = connection.fileno()
            options = f"fd={descriptor},rootmode=100000,user_id=0,group_id=0"
            # With the ext4 mount in its namespace, an exiting server could wait for its own reply.
            command = f"unshare --mount nice -n -20 {sys.executable} -m benchmarks.reference.queue_disk"
            run_commands(f"mount -i -c -t fuse -o {options} disk {path}", pass_fds=[descriptor])
            arguments = [*command.split(), str(descriptor), image_path, self._bandwidth_path]
            subprocess.Popen(arguments, pass_fds=[descriptor])
        return path

    def set_capacity(self, capacity: float) -> None:
        """0 removes the limit."""
        if self._limit == "queue":
            with self._bandwidth_path.open("r+b") as file:
                file.write(struct.pack("d", capacity or UNLIMITED_BANDWIDTH))
            return
        if self._limit == "iops":
            (self._sysfs / "queue/max_sectors_kb").write_text(str(IOPS_REQUEST_KIB))
        rule = f"{(self._sysfs / 'dev').read_text().strip()} {round(capacity)}"
        unit = "iops" if self._limit == "iops" else "bps"
        for direction in ("read", "write"):
            (THROTTLE_DIRECTORY / f"blkio.throttle.{direction}_{unit}_device").write_text(rule)

    def read_counters(self) -> dict[str, float]:
        fields = [int(field) for field in (self._sysfs / "stat").read_text().split()]
        return {
            "disk_reads": fields[0],
            "disk_read_bytes": fields[2] * SECTOR_SIZE,
            "disk_writes": fields[4],
            "disk_write_bytes": fields[6] * SECTOR_SIZE,
            "disk_busy": fields[9] / 1000,
        }


class Host:
    def __init__(self, name: str, index: int, side: Side, limit: Limit, cpuset: Cpuset, disk: Disk) -> None:
        self.name, self.side, self.limit, self.cpuset, self.disk = name, side, limit, cpuset, disk
        self.address = f"{BRIDGE_ADDRESS.rpartition('.')[0]}.{index + 1}"
        self.zone = ZONES[index % len(ZONES)]
        self.directory = ROOT_DIRECTORY / name
        self.capacity = 0.0
        self._boot_id_path = ROOT_DIRECTORY / f"{name}.boot_id"
        self._boot_id_path.write_text(f"{uuid.uuid4()}\n")
        self.directory.mkdir()
        run_commands(
            f"mount {disk.device} {self.directory}",
            f"ip netns add {name}",
            f"ip link add {name} mtu {PACKET_SIZE} type veth peer eth0 mtu {PACKET_SIZE} netns {name}",
            f"ip link set {name} master switch up",
            f"ip -n {name} address add {self.address}/24 dev eth0",
            f"ip -n {name} link set eth0 up",
            f"ip -n {name} link set lo up",
        )
        if limit == "link":
            # TCP limits what a socket queues on its own device, so both queues are in the switch.
            run_commands(
                f"ip link add {name}-out mtu {PACKET_SIZE} up type ifb",
                f"tc qdisc add dev {name} ingress",
                f"tc filter add dev {name} ingress protocol ip u32 match u32 0 0 "
                f"action mirred egress redirect dev {name}-out",
            )

    def wrap_command(self, command: Sequence[object]) -> list[str]:
        """Agents with equal boot IDs would share one CPU budget."""
        return [
            *("sh", "-c", 'echo $$ > "$0" && exec "$@"', str(self.cpuset.directory / "cgroup.procs")),
            *("ip", "netns", "exec", self.name),
            *("sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'),
            *map(str, (self._boot_id_path, *command)),
        ]

    def set_capacity(self, capacity: float) -> None:
        """Set the bytes or requests per second of the limited disk or link. 0 removes the limit."""
        if self.limit == "link":
            burst_size = round(capacity * LINK_BURST_DURATION) + 2 * PACKET_SIZE
            queue = f"tbf rate {capacity:.0f}bps burst {burst_size} latency {LINK_QUEUE_DURATION}s"
            for device in (self.name, f"{self.name}-out"):
                run_commands(f"tc qdisc replace dev {device} root {queue if capacity else 'pfifo'}")
        elif self.limit in ("throttle", "queue", "iops"):
            self.disk.set_capacity(capacity)
        self.capacity = capacity

    def sync_disk(self) -> None:
        run_commands(f"sync --file-system {self.directory}")

    def unmount_disk(self) -> None:
        """Also free the image's unused blocks."""
        self.sync_disk()
        run_commands(f"fstrim {self.directory}", f"umount {self.directory}")

    def start_cpu_load(self, share: float, mode: str) -> None:
        for core in self.cpuset.cores:
            command = [sys.executable, "-m", "benchmarks.reference.cpu_load", core, share, mode]
            subprocess.Popen(self.wrap_command(command))

    def start_memory_load(self, process_count: int, duration: float) -> None:
        command = [sys.executable, "-m", "benchmarks.reference.memory_load", duration]
        for _ in range(process_count):
            subprocess.Popen(self.wrap_command(command))

    def disconnect_and_kill(self) -> None:
        """No peer gets a RST. Unlike in a power loss, the page cache survives."""
        run_commands(f"ip link set {self.name} nomaster")

        def kill_processes() -> bool:
            for pid in (pids := self.cpuset.list_pids()):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            return not pids

        wait_until(kill_processes, f"the exit of the processes of {self.name}")

    def reconnect_link(self) -> None:
        run_commands(f"ip link set {self.name} master switch")


def create_hosts(run_directory: Path, parameters: Parameters) -> tuple[Cpuset, dict[str, Host]]:
    """Call in the sandbox. Move this process to the returned cpuset, which is that of no host."""
    cores = sorted(os.sched_getaffinity(0))
    assignment = assign_cores(cores, parameters)
    parent = Cpuset(CPUSET_DIRECTORY / run_directory.name, cores)
    cpusets = {name: Cpuset(parent.directory / name, cores) for name, cores in assignment.items()}
    (cpusets["harness"].directory / "cgroup.procs").write_text(str(os.getpid()))
    run_commands(
        "mount -t tmpfs run /run",
        "mount --mkdir -t tmpfs temporary /run/ackctl_tmp",
        "ip link set lo up",
        f"ip link add switch mtu {PACKET_SIZE} up type bridge",
        f"ip address add {BRIDGE_ADDRESS}/24 dev switch",
    )
    ROOT_DIRECTORY.mkdir()
    sides = parameters.host_sides
    disks = {name: Disk(run_directory, name, parameters.get_limit(side)) for name, side in sides.items()}
    return cpusets["harness"], {
        name: Host(name, index, side, parameters.get_limit(side), cpusets[name], disks[name])
        for index, (name, side) in enumerate(sides.items())
    }
