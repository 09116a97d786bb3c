"""A request for the status of many clusters lets other tasks run, and plans each cluster once."""

import asyncio
from types import SimpleNamespace

from ackctl.controller import time_slices
from ackctl.controller.http.queries import OwnerRequest, QueryService
from ackctl.controller.http.status import UNOBSERVED_CODE
from ackctl.controller.notifier import Notifier

NAMES = ("a", "b", "c")


class RecordingReconciler:
    def __init__(self, name, calls):
        self.name, self.reason_code, self._calls = name, "cloning", calls

    def assess_cluster(self):
        self._calls.append(self.name)
        return SimpleNamespace(name=self.name, reason_code=self.reason_code)

    get_status = assess_cluster


def create_service(calls):
    async def wait_for_revision(revision, timeout):
        return True

    reconcilers = {name: RecordingReconciler(name, calls) for name in NAMES}
    supervisor = SimpleNamespace(reconcilers=reconcilers, context=SimpleNamespace(state_changes=Notifier()))
    cache = SimpleNamespace(wait_for_revision=wait_for_revision)
    return QueryService(cache, None, supervisor, None, None), reconcilers


async def test_cluster_can_move_to_another_controller_during_a_status_request(monkeypatch):
    monkeypatch.setattr(time_slices, "SLICE_DURATION", 0.0)
    calls = []
    service, reconcilers = create_service(calls)
    request = asyncio.create_task(service.get_owned_status(OwnerRequest(clusters=NAMES)))
    while not calls:
        await asyncio.sleep(0)
    del reconcilers["c"]
    assert [status.name for status in (await request).clusters] == ["a", "b"]


async def test_wait_for_a_first_report_plans_no_other_cluster_again():
    calls = []
    service, reconcilers = create_service(calls)
    reconcilers["b"].reason_code = UNOBSERVED_CODE
    request = asyncio.create_task(service.get_owned_status(OwnerRequest(clusters=NAMES)))
    while "b" not in calls:
        await asyncio.sleep(0)
    reconcilers["b"].reason_code = "converged"
    assert [status.reason_code for status in (await request).clusters] == ["cloning", "converged", "cloning"]
    assert (calls.count("a"), calls.count("c")) == (1, 1)
