"""The MySQL driver's connections honor cancellation. No server is needed."""

import asyncio

from ackctl.engines.mysql.connection.sessions import SUPERUSER_OPTION_FILE_NAME, connect_as_superuser


async def test_cancellation_is_not_lost_when_the_connection_fails_at_the_same_time(tmp_path):
    (tmp_path / SUPERUSER_OPTION_FILE_NAME).write_text('[client]\nuser = "unused"\npassword = "unused"\n')
    for iteration_count in range(10):
        task = asyncio.create_task(connect_as_superuser(tmp_path))
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        was_running = task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        assert task.cancelled() == was_running, f"cancelled after {iteration_count} loop iterations"
