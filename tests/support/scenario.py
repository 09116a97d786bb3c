"""Operations on the one cluster of a fault scenario, for both engines."""

import asyncio
import dataclasses
import operator
import time
import uuid
from concurrent.futures import Future, ThreadPoolExecutor

import asyncmy
import redis
from asyncmy.errors import MySQLError

from ackctl.api.client import ApiError
from ackctl.engines.mysql.connection.sessions import connect_as_superuser
from ackctl.lab.fleet import DEFAULT_TIMEOUT
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.waiting import wait_until
from ackctl.relay.encoder import MAX_DATA_RATE_FACTOR
from ackctl.sim.faults import call_admin
from ackctl.sim.pages import DEFAULT_COMPRESSION_RATIO
from ackctl.transport.addresses import parse_address
from tests.support.fleet_files import format_fleet_file
from tests.support.statements import run_as_administrator

CLUSTER = "payments"
TIMEOUT = DEFAULT_TIMEOUT
SUCCESS = "OK"
SHORT_DRAIN_TIMEOUT = "10s"
"""The load's readers delay the stop of a former MySQL primary for all of drain_timeout, by default 60 s.

A much shorter one would block a switchover that meets a slow write.
"""


class Scenario:
    def __init__(self, experiment, engine, settings):
        self.experiment = experiment
        self.fleet = experiment.fleet
        self.inject = experiment.inject
        self.engine = engine
        self.settings = settings
        self.executor = ThreadPoolExecutor(4)
        status = self.get_status()
        self.primary = status.primary
        self.replicas = tuple(instance.name for instance in status.instances if instance.role == "replica")
        self.addresses = {instance.name: instance.address for instance in status.instances}
        self.first_sequence = self.fleet.get_events(CLUSTER)[-1].sequence + 1
        if engine == "mysql":
            self.run_as_root(self.primary, "CREATE TABLE app.single_write (id CHAR(32) PRIMARY KEY)")
            query = "SHOW TABLES FROM app LIKE 'single_write'"
            wait_until(lambda: all(self.run_as_root(name, query) for name in self.replicas), "the table")
        # Scenarios expect failed writes, so a client that cannot write at all would pass them.
        wait_until(lambda: self.write(self.primary) == SUCCESS, "a write to succeed before any fault")

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.executor.shutdown(wait=False)

    def get_status(self):
        return self.wait_for_status(lambda status: True)

    def wait_for_status(self, predicate):
        return self.fleet.wait_for_status(CLUSTER, predicate)

    def wait_until_ready(self):
        return self.wait_for_status(lambda status: status.state == "ready")

    def wait_for_writes(self, count=20):
        self.experiment.wait_for_writes(CLUSTER, count)

    def count_successes(self):
        return self.experiment.load.count_successes(CLUSTER)

    def resize(self, **changes):
        self.experiment.resize(CLUSTER, **changes)

    def declare(self, **settings):
        self.settings |= settings
        self.experiment.apply(format_fleet_file(engine=self.engine, **self.settings))

    def get_events(self, kind):
        """Return the events of `kind` since the cluster was first ready."""
        events = self.fleet.get_events(CLUSTER)
        return [event for event in events if event.kind == kind and event.sequence >= self.first_sequence]

    def wait_for_events(self, kind, count=1):
        def find_events():
            try:
                events = self.get_events(kind)
            except ApiError:
                return None
            return events if len(events) >= count else None

        return wait_until(find_events, f"{count} events of kind {kind}", TIMEOUT)

    def get_donors(self, recipient):
        clones = [event.details for event in self.get_events("start_clone")]
        return [clone["order"]["donor"]["instance"] for clone in clones if clone["instance"] == recipient]

    def declare_slow_clones(self, duration, **settings):
        """Declare `settings` with a clone rate at which one copy takes about `duration` seconds."""
        status = self.wait_for_status(lambda status: status.instances[0].data_size)
        # A nearly empty MySQL shrinks so much that the limit on reading the donor decides.
        ratio = self.settings.get("sim", {}).get("compression_ratio", DEFAULT_COMPRESSION_RATIO)
        link_size = status.instances[0].data_size / (ratio if self.engine == "sim" else MAX_DATA_RATE_FACTOR)
        self.declare(max_clone_rate=f"{link_size // duration:.0f}B/s", **settings)

    def shorten_stall_timeout(self, seconds, recipients, duration):
        """Return once the running clones of `recipients` have advanced under the new clone_stall_timeout.

        A busy machine can delay a relay's start by more than `seconds`. The rest takes about `duration`.
        """

        def get_copied_sizes(status):
            return [
                item.clone.copied_bytes for item in status.instances if item.name in recipients and item.clone
            ]

        def is_ordered():
            orders = (self.fleet.get_instance(name).configuration.provisioning for name in recipients)
            return all(order.stall_timeout == seconds for order in orders)

        self.declare_slow_clones(duration, clone_stall_timeout=f"{seconds}s")
        wait_until(is_ordered, "the new orders", TIMEOUT)
        initial_sizes = get_copied_sizes(self.get_status())
        self.wait_for_status(lambda status: all(map(operator.gt, get_copied_sizes(status), initial_sizes)))

    def finish(self):
        """Heal all faults, require a positive verdict, and return the errors of the scheduled writes."""
        verdict = self.experiment.finish()
        assert verdict.is_ok, verdict.describe()
        history = verdict.histories[CLUSTER]
        return dataclasses.replace(history, writes=history.writes[~history.writes["is_probe"]]).count_errors()

    def start_write(self, instance) -> Future:
        """Send one write. The result is `SUCCESS` or the text of the error."""
        write = self._write_to_sim if self.engine == "sim" else self._write_to_mysql
        return self.executor.submit(write, *parse_address(self.addresses[instance]))

    def write(self, instance):
        return self.start_write(instance).result(TIMEOUT)

    def _write_to_sim(self, host, port):
        connection = redis.Connection(host, port, socket_timeout=TIMEOUT, protocol=2)
        try:
            connection.send_command("SET", f"single:{uuid.uuid4().hex}", "1")
            return connection.read_response().decode()
        except redis.RedisError as error:
            return f"{type(error).__name__}: {error}"
        finally:
            connection.disconnect()

    async def connect_as_application(self, host, port):
        account = ensure_application_account(self.fleet.directory)
        return await asyncmy.connect(
            host=host,
            port=port,
            user=account.user,
            password=account.password,
            autocommit=True,
            allow_public_key_retrieval=True,
        )

    def _write_to_mysql(self, host, port):
        async def insert_row():
            async with await self.connect_as_application(host, port) as connection:
                await connection.query(f"INSERT INTO app.single_write VALUES ('{uuid.uuid4().hex}')")

        try:
            asyncio.run(insert_row())
        except (MySQLError, OSError) as error:
            return f"{type(error).__name__}: {error}"
        return SUCCESS

    def run_as_root(self, instance, statement):
        return run_as_administrator(self.fleet, instance, statement, connect_as_superuser)

    def disable_semi_sync(self, instance):
        """Change the setting without the agent. The engine reports success for every waiting commit."""
        if self.engine == "mysql":
            self.run_as_root(instance, "SET GLOBAL rpl_semi_sync_source_enabled = OFF")
        else:
            call_admin(self.fleet.get_instance(instance).runtime_directory, "set_ack_count", ack_count=None)


def assert_throughout(duration, predicate):
    """The absence of an effect has no event to wait for, so `predicate` is sampled for `duration` seconds."""
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        assert predicate()
        time.sleep(0.05)
