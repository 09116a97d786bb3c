"""One run of an instance: its components, and who may read and write."""

import uuid

from ackctl.sim.commit import Committer
from ackctl.sim.link import Link
from ackctl.sim.options import Options
from ackctl.sim.replica import Receiver
from ackctl.sim.source import Source
from ackctl.sim.storage import Storage
from ackctl.sim.switches import Faults

HEARTBEATS_PER_TIMEOUT = 6


class Database:
    """Starts fenced, with a new UUID: gate closed, read-only, no receiver and an empty allow list."""

    def __init__(self, options: Options, link: Link) -> None:
        self.options = options
        self.incarnation = str(uuid.uuid4())
        self.is_gate_open = False
        self.is_read_only = True
        self.keeps_readers = False
        """The gate is closed only to writes, and readers still see a replica."""
        self.is_draining = False
        self.refused_write_count = 0
        self._read_only_request: object | None = None
        self.faults = Faults()
        self.link = link
        self.storage = Storage(options, self.incarnation)
        self.committer = Committer(self.storage, self.faults, self.incarnation, options.ack_timeout)
        heartbeat_interval = options.replication_timeout / HEARTBEATS_PER_TIMEOUT
        self.source = Source(self.storage, self.committer, self.link, heartbeat_interval)
        self.committer.send_record = self.source.send_records
        self.receiver = Receiver(
            options, self.storage, self.committer, self.link, self.faults, self.source.send_records
        )

    async def set_read_only(self, is_read_only: bool) -> None:
        """As in MySQL, becoming read-only blocks while a commit waits, and has no effect if cancelled."""
        request = self._read_only_request = object()
        try:
            self.committer.flush_group()
            while is_read_only and self.committer.is_committing:
                await self.committer.wait_for_commits()
                if self._read_only_request is not request:
                    raise ValueError("a later call has superseded this one")
                self.committer.flush_group()
            self.is_read_only = is_read_only
        finally:
            if self._read_only_request is request:
                self._read_only_request = None

    def describe_acks(self) -> str:
        required_count, available_count = self.committer.ack_count or 0, self.source.count_responsive_ackers()
        return f"required acks: {required_count}, available acks: {available_count}"

    def get_write_refusal(self, *, is_marker: bool = False) -> str | None:
        if self.is_read_only:
            return f"READONLY {self.options.instance} is not the primary; nothing was written"
        if self.receiver.applier.is_behind:
            return f"READONLY {self.options.instance} has transactions to apply; nothing was written"
        if is_marker:
            return None
        if self._read_only_request is not None:
            return f"READONLY {self.options.instance} is becoming read-only; nothing was written"
        if not self.is_gate_open:
            return f"NOREPLICAS the write gate is closed ({self.describe_acks()}); nothing was written"
        return None

    def get_read_refusal(self) -> str | None:
        if self.is_draining:
            return f"LOADING {self.options.instance} lags behind the primary; read from another instance"
        if self.is_gate_open or self.keeps_readers:
            return None
        if self.is_read_only:
            return f"LOADING {self.options.instance} is not serving clients"
        return f"NOREPLICAS the write gate is closed ({self.describe_acks()})"
