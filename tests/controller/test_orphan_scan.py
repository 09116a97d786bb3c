"""The scan for orphans compares an agent's inventory with a record that can have changed since."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from ackctl.controller.agents.client import FleetInventory, HostInventory
from ackctl.controller.reconcile import orphans
from ackctl.controller.state.schema import StoredCluster
from ackctl.protocol.recovery.inventory import InventoryEntry
from ackctl.protocol.steps import ForgetInstance
from tests.support.planned_cluster import PlannedCluster


def test_member_that_is_deleted_during_the_scan_is_no_orphan(monkeypatch):
    cluster = PlannedCluster()
    member, hosts = cluster.record.instances["db-2"], cluster.resources.hosts
    entry = InventoryEntry(member.configuration, cluster.get_observations()[member.name])
    inventory = FleetInventory(hosts, {member.placement.host: HostInventory(None, [entry])})
    clusters = {"db": StoredCluster(record=cluster.record)}

    async def forget_member(timeout):
        clusters["db"] = StoredCluster(record=ForgetInstance(member.name).apply(cluster.record, cluster.now))

    cache = SimpleNamespace(
        hosts=SimpleNamespace(values=hosts), clusters=SimpleNamespace(values=clusters), catch_up=forget_member
    )
    context = SimpleNamespace(cache=cache, resources=cluster.resources, controller_name="controller")
    agents = SimpleNamespace(read_inventory=AsyncMock(return_value=inventory))
    scanner, stream = (
        orphans.OrphanScanner(context, None, agents),
        SimpleNamespace(host=member.placement.host),
    )
    monkeypatch.setattr(orphans, "commit_cluster", commit_cluster := AsyncMock())
    assert not asyncio.run(scanner._check_host(stream, set()))
    commit_cluster.assert_not_called()
    # An instance that outlasts its record is an orphan at the next scan.
    asyncio.run(scanner._check_host(stream, set()))
    assert [orphan.instance for orphan in commit_cluster.call_args.args[2].record.orphans] == [member.name]
