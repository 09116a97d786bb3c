"""An export of errant transactions has no timeout, so a long one is reported."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from ackctl.agent.storage.errant_export import export_errant_transactions
from ackctl.protocol.gtid import GtidSet


async def test_export_that_hangs_for_a_day_is_reported_and_can_finish(tmp_path, monkeypatch):
    instance, loop = mock.Mock(**{"state_file.flush": mock.AsyncMock()}), asyncio.get_running_loop()
    instance.state_file.directory, instance.last_running_observation = tmp_path, None
    instance.state_file.current = SimpleNamespace(exported_set=GtidSet(), lost_set=GtidSet())
    instance.engine.export_transactions.return_value = missing_set = loop.create_future()
    configuration = SimpleNamespace(errant_set=GtidSet.parse("a:1"), version=(1, 1))
    export = asyncio.create_task(export_errant_transactions(instance, configuration))
    await asyncio.sleep(0)
    read_time = loop.time
    monkeypatch.setattr(loop, "time", lambda: read_time() + 86400)
    await asyncio.wait([export], timeout=0.1)

    instance.add_notice.assert_called_once_with("errant_export_slow", mock.ANY)
    assert "has not finished" in instance.publish_observation.call_args.kwargs["error"]
    missing_set.set_result(GtidSet())
    await export
    instance.state_file.update.assert_called_once_with(exported_set=configuration.errant_set)
