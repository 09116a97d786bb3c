"""The scenarios of `privileged_features.py`. Each ends with every check of `checks.py`."""

import pytest

from tests.independent import privileged_features
from tests.independent.feature_run import start_feature_run
from tests.independent.scenarios import list_seeds


@pytest.mark.parametrize(("engine", "seed"), list_seeds("mysql", "1"))
@pytest.mark.parametrize(
    "scenario",
    [
        privileged_features.change_primary_under_definer_and_root,
        privileged_features.resize_and_fail_under_all_workloads,
    ],
)
def test_no_acknowledged_write_is_lost(tmp_path, engine, seed, scenario):
    with start_feature_run(tmp_path, engine, seed=seed, replicas=2, has_privileged_load=True) as run:
        scenario(run)
