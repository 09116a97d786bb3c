"""A directory whose volume was absent at the stop is not the instance's merely because of a `cancel`."""

import pytest

from ackctl.agent.instance.retained_directory import LISTING_NAME
from ackctl.protocol.configuration import Lifecycle
from tests.support.agent_harness import PRIMARY


@pytest.mark.parametrize("has_marker", [False, True])
@pytest.mark.parametrize("is_reused", [False, True])
async def test_later_deletion_spares_the_files_of_another_server(agent, tmp_path, has_marker, is_reused):
    await agent.bootstrap_primary()
    await agent.stop_agent()
    directory = (link := agent.get_directory(PRIMARY) / "data").rename(tmp_path / "mount")
    link.symlink_to(directory)
    if has_marker:
        await agent.start_agent()
        await agent.confirm_configuration(PRIMARY)
        await agent.stop_agent()
    await agent.host.instances[PRIMARY].engine.stop()
    volume = directory.rename(tmp_path / "volume")
    directory.mkdir()
    await agent.start_agent()
    await agent.send_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED)
    await agent.wait_until(PRIMARY, lambda _: link.with_name(LISTING_NAME).exists())

    if not is_reused:
        volume.rename(directory)
    (directory / "other").touch()
    await agent.send_configuration(PRIMARY, lifecycle=Lifecycle.RUNNING)
    await agent.wait_until(
        PRIMARY,
        lambda seen: not link.with_name(LISTING_NAME).exists() if is_reused else seen.incarnation,
    )
    await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.DELETED)

    assert (directory / "other").exists() is is_reused
