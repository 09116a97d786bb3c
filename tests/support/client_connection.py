"""An application's connection that stays open and never reconnects, as in a connection pool."""

import asyncio

import redis
from asyncmy.errors import MySQLError

from ackctl.transport.addresses import parse_address
from tests.support.scenario import TIMEOUT


class ClientConnection:
    def __init__(self, scenario, instance):
        host, port = parse_address(scenario.addresses[instance])
        self._is_sim = scenario.engine == "sim"
        self._runner = asyncio.Runner()
        if self._is_sim:
            self._connection = redis.Connection(host, port, socket_timeout=TIMEOUT, protocol=2)
            self._connection.connect()
        else:
            self._connection = self._runner.run(scenario.connect_as_application(host, port))

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        (self._connection.disconnect if self._is_sim else self._connection.close)()
        self._runner.close()

    def execute(self, *request):
        """`request` is a RESP command with its arguments, or one SQL statement."""
        if self._is_sim:
            self._connection.send_command(*request)
            return self._connection.read_response()

        async def run_statement():
            return await self._connection.query(*request)

        return self._runner.run(run_statement())

    def can_read(self):
        try:
            self.execute(*(("GET", "key") if self._is_sim else ("SELECT COUNT(*) FROM app.single_write",)))
        except (redis.RedisError, MySQLError, OSError):
            return False
        return True
