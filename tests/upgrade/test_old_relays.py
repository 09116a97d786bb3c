"""An encrypted clone through a chain in which one relay is of the last release."""

import pytest

from benchmarks.relay.relay_chain import clone_through_chain
from tests.mysql.test_deferred_pages import SETTINGS, start_pair
from tests.mysql.test_encrypted_stream import assert_equal_pages, check_clone, create_payments
from tests.support.engine_cluster import UNLIMITED_RATE, EngineCluster, get_result
from tests.support.relay_programs import replace_relay_program

pytestmark = pytest.mark.mysql


async def test_chain_with_an_old_relay_gets_the_old_format_and_the_whole_check(
    tmp_path, mysqld_path, old_release, monkeypatch
):
    arguments, environment = ("-m", "ackctl.agent.transfer.relay"), old_release.environment.items()
    replace_relay_program(monkeypatch, arguments, lambda settings: settings.member == old_member, environment)
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        donor, first = await start_pair(cluster)
        await create_payments(donor)
        second, third = [await cluster.start_recipient(settings=SETTINGS) for _ in range(2)]
        for old_member, recipients in ((first.context.instance, [first, second]), (None, [third])):
            bases = {recipient.engine: () for recipient in recipients}
            async with clone_through_chain(donor.engine, bases, UNLIMITED_RATE):
                for recipient in recipients:
                    await get_result(recipient.engine.wait_for_exit())
            for recipient in recipients:
                assert_equal_pages(donor, recipient)
                damage, names = check_clone(recipient)
                assert damage is None and {"app/payments.ibd", "mysql.ibd"} <= names, old_member
