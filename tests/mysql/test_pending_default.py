"""A released server has ackctl's defaults in its option file, also if it has not restarted with them."""

from types import SimpleNamespace

import pytest

from ackctl.engines.mysql.configuration.files import NATIVE_FOREIGN_KEYS
from ackctl.engines.mysql.takeover.options import get_cluster_options


@pytest.mark.parametrize(
    ("written_values", "running_value", "expected"),
    [(["ON"], "OFF", None), (["OFF", "1"], "OFF", None), (["ON", "OFF"], "OFF", "OFF"), (["ON"], "ON", "ON")],
)
def test_adoption_omits_only_pending_native_foreign_keys(written_values, running_value, expected):
    facts = SimpleNamespace(
        option_lines=[(f"loose_{NATIVE_FOREIGN_KEYS}", value) for value in written_values],
        variables={NATIVE_FOREIGN_KEYS: running_value, "ssl_cert": ""},
        configured_names=frozenset(),
        runtime_names=frozenset(),
    )
    assert get_cluster_options(facts).get(NATIVE_FOREIGN_KEYS) == expected
