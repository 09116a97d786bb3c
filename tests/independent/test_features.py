"""The short scenarios under the production load. `campaign.py` adds random faults."""

from functools import partial

import pytest

from tests.independent import copy_features, failover_features, features, security_features
from tests.independent.feature_run import start_feature_run
from tests.independent.scenarios import ENGINES


@pytest.mark.parametrize("engine", ENGINES)
def test_switchovers_leave_no_unknown_outcome(tmp_path, engine):
    with start_feature_run(tmp_path, engine, replicas=1) as run:
        features.switch_over(run, switchover_count=2)


@pytest.mark.parametrize("engine", ENGINES)
def test_deposed_primary_rejoins_without_a_clone(tmp_path, engine):
    with start_feature_run(tmp_path, engine, replicas=2) as run:
        features.rejoin_deposed_primary(run)


@pytest.mark.parametrize(
    "scenario",
    [
        pytest.param(partial(features.grow_through_failing_chain, fault="kill_relay"), id="chain"),
        pytest.param(partial(features.regrow_from_retained_copy, damage="foreign_disk"), id="foreign_copy"),
        features.lose_power_during_catch_up,
        pytest.param(partial(copy_features.clone_against_basis, kind="corrupted_during_clone"), id="basis"),
        features.restart_cluster,
        failover_features.wipe_successor,
    ],
)
def test_new_and_restarted_copies_hold_every_write(tmp_path, scenario):
    with start_feature_run(tmp_path, "sim", replicas=2) as run:
        scenario(run)
        assert security_features.list_clear_text_files(run)


@pytest.mark.mysql
def test_terminated_primary_reports_no_success_and_exports_no_clear_text(tmp_path):
    with start_feature_run(tmp_path, "mysql", replicas=2, is_encrypted=True) as run:
        failover_features.terminate_isolated_primary(run)
        assert not security_features.list_clear_text_files(run)
