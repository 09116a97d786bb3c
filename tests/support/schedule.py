"""A pytest plugin that orders and selects tests by their recorded durations."""

import json
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
MIN_RECORDED_SECONDS = 5
MIN_LONG_SECONDS = 90
"""Sorting the shorter tests too would start MySQL in every worker at once."""
QUICK_DIRECTORIES = {"agent", "checker", "config", "protocol", "sim", "store", "transport"}


def pytest_addoption(parser):
    parser.addoption(
        "--quick",
        action="store_true",
        help=f"omit tests that start a fleet, MySQL or etcd, or that take {MIN_RECORDED_SECONDS} s",
    )
    parser.addoption("--record-durations", action="store_true", help=f"rewrite {DURATIONS_PATH.name}")


def pytest_configure(config):
    if config.getoption("record_durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder())


def get_function_id(node_id):
    return node_id.partition("[")[0]


def pytest_collection_modifyitems(config, items):
    """Run the longest tests first and the quick ones last, so that all workers finish together."""
    durations = json.loads(DURATIONS_PATH.read_text())

    def is_quick(item):
        starts_servers = {"mysql", "etcd"} & {marker.name for marker in item.iter_markers()}
        starts_fleet = {"start_fleet", "start_scenario", "mysqld_path"} & set(item.fixturenames)
        return not (starts_servers or starts_fleet or get_function_id(item.nodeid) in durations)

    def get_rank(item):
        seconds = durations.get(get_function_id(item.nodeid), 0)
        return -seconds if seconds >= MIN_LONG_SECONDS else item.path.parent.name in QUICK_DIRECTORIES

    if config.getoption("quick"):
        config.hook.pytest_deselected(items=[item for item in items if not is_quick(item)])
        items[:] = filter(is_quick, items)
    items.sort(key=get_rank)


class DurationRecorder:
    """Stores the duration of each test function's longest case."""

    def __init__(self):
        self._seconds_by_case = {}

    @pytest.hookimpl
    def pytest_runtest_logreport(self, report):
        self._seconds_by_case[report.nodeid] = self._seconds_by_case.get(report.nodeid, 0) + report.duration

    @pytest.hookimpl
    def pytest_sessionfinish(self):
        durations = {
            get_function_id(node_id): round(seconds)
            for node_id, seconds in sorted(self._seconds_by_case.items(), key=lambda item: item[1])
            if seconds >= MIN_RECORDED_SECONDS
        }
        DURATIONS_PATH.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")
