"""The load generator, against simulated instances that no controller manages."""

import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import zstandard

from ackctl.api.mysql_account import MysqlAccount
from ackctl.engines.sim.process import find_pid
from ackctl.lab.errors import InvalidLabInputError, WaitTimeoutError
from ackctl.lab.load import Burst, ClusterLoad, LoadGenerator, Outcome, distribute_rate
from ackctl.lab.load.generator import assign_loads
from ackctl.lab.load.history import read_histories
from ackctl.lab.load.transfers import compute_payload, get_payload_text
from ackctl.lab.load.workload import draw_keys
from ackctl.lab.waiting import wait_until
from ackctl.sim.faults import set_faults
from benchmarks.deployment import CLUSTER, Parameters
from benchmarks.runbook import Runbook, start_runbook

WRITE_RATE = 500


@pytest.fixture
def runbook(tmp_path: Path) -> Iterator[Runbook]:
    with start_runbook(tmp_path, Parameters(write_rate=WRITE_RATE, clone_duration=0)) as runbook:
        runbook.load.wait_for_successes(CLUSTER, 50)
        yield runbook


def test_client_leaves_a_silent_primary(runbook: Runbook) -> None:
    primary, *replicas = runbook.servers
    os.kill(find_pid(primary.context.runtime_directory), signal.SIGSTOP)
    runbook.promote_server(replicas[0], ack_count=None)
    runbook.load.wait_for_successes(CLUSTER, 200)
    history = runbook.load.stop()[CLUSTER]
    successes = history.select_writes(Outcome.SUCCEEDED)
    assert history.texts[successes["address_index"][-1]] == replicas[0].address
    assert len(history.select_writes(Outcome.UNKNOWN)) > 0
    assert len(np.unique(history.writes["write_id"])) == len(history.writes)


def test_schedule_continues_while_commits_wait(runbook: Runbook) -> None:
    primary, *replicas = runbook.servers
    for replica in replicas:
        set_faults(replica.context.runtime_directory, stall_receiver=True)
    stalled_at = time.monotonic()
    wait_until(lambda: time.monotonic() > stalled_at + 1, "one second of scheduled writes")
    runbook.run(primary.set_ack_count(None))
    runbook.load.wait_for_successes(CLUSTER, WRITE_RATE)
    writes = runbook.load.stop()[CLUSTER].select_writes(Outcome.SUCCEEDED)
    stalled = writes[(writes["scheduled"] > stalled_at) & (writes["scheduled"] < stalled_at + 1)]
    assert len(stalled) == pytest.approx(WRITE_RATE, rel=0.3)
    assert stalled["finished"].min() > stalled_at + 1


def test_start_names_the_cluster_that_takes_no_writes(tmp_path: Path) -> None:
    with pytest.raises(WaitTimeoutError, match="orders"):
        LoadGenerator([ClusterLoad("orders", 10)], list, tmp_path).start(timeout=0.1)


@pytest.mark.parametrize("arguments", [{"rate": 0}, {"rate": float("nan")}, {"rate": 1, "engine": "mysql"}])
def test_invalid_load_is_rejected(arguments: dict[str, object]) -> None:
    with pytest.raises(InvalidLabInputError, match="orders"):
        ClusterLoad("orders", **arguments)


def test_assignment_keeps_each_rate_and_splits_the_hot_cluster() -> None:
    rates = [20_000, *distribute_rate(10_000, 399)]
    loads = [ClusterLoad(f"cluster-{index}", rate) for index, rate in enumerate(rates)]
    shares = [share for assignment in assign_loads(loads, max_worker_count=16) for share in assignment]
    assert sum(share.rate for share in shares) == pytest.approx(30_000)
    assert {share.cluster for share in shares} == {load.cluster for load in loads}
    assert [share.rate for share in shares if share.cluster == "cluster-0"] == [5000] * 4


def test_burst_multiplies_the_rate_for_its_duration() -> None:
    load = ClusterLoad("orders", 100, bursts=(Burst(start=5, duration=2, factor=4),))
    assert [load.get_rate(elapsed) for elapsed in (4.9, 5, 6.9, 7)] == [100, 400, 400, 100]


def test_keys_are_skewed() -> None:
    counts = np.bincount(draw_keys(np.random.default_rng(0), key_count=1000, write_count=100_000))
    assert len(counts) <= 1000
    assert counts[0] / counts[9] == pytest.approx(10, rel=0.15)


def test_payloads_range_from_100_to_4000_bytes() -> None:
    text = get_payload_text(ClusterLoad("payments", 1.0))
    sizes = [len(compute_payload(write_id, text)) for write_id in range(20_000)]
    assert (min(sizes), max(sizes)) == (100, 4000)
    assert np.mean(sizes) == pytest.approx(380, rel=0.05)


def test_busiest_mysql_row_has_a_bounded_rate_over_all_workers() -> None:
    load = ClusterLoad("orders", 20_000, "mysql", mysql_account=MysqlAccount("app", "password", "app"))
    shares = [share for (share,) in assign_loads([load], max_worker_count=8)]
    generator = np.random.default_rng(0)
    keys = np.concatenate([share.draw_keys(generator, int(10 * share.rate)) for share in shares])
    assert 10 < np.bincount(keys).max() / 10 < 15
    assert sum(share.get_connection_count() for share in shares) == 400


def test_history_of_version_0_2_0_opens() -> None:
    directory = Path(__file__).parent / "history_0_2_0"
    history = read_histories(directory, {"orders": ClusterLoad("orders", 1)})["orders"]
    assert (history.run_id, history.load.workload, len(history.reads)) == (7, "single_row", 0)
    assert history.writes[["key", "finished", "number"]].tolist() == [(3, 1.5, 9), (4, 2.5, 0)]
    assert history.count_errors() == {"no reply": 1}


@pytest.mark.parametrize(("is_compressible", "min_ratio", "max_ratio"), [(True, 2.5, 3.5), (False, 1.0, 1.4)])
def test_payloads_compress_like_payments_or_hardly(is_compressible, min_ratio, max_ratio):
    payload_text = get_payload_text(ClusterLoad("payments", 1.0, is_compressible=is_compressible))
    text = "".join(compute_payload(index, payload_text) for index in range(2000)).encode()
    assert min_ratio < len(text) / len(zstandard.compress(text, 1)) < max_ratio
