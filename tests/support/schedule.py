"""A pytest plugin that orders and selects tests by their recorded durations."""

import functools
import json
from collections import defaultdict
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
MIN_RECORDED_SECONDS = 5
UNRECORDED_SECONDS = 3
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


@functools.cache
def read_durations():
    return json.loads(DURATIONS_PATH.read_text())


def is_quick(item):
    starts_servers = {"mysql", "etcd"} & {marker.name for marker in item.iter_markers()}
    starts_fleet = {"start_fleet", "start_scenario", "mysqld_path"} & set(item.fixturenames)
    return not (starts_servers or starts_fleet or get_function_id(item.nodeid) in read_durations())


def interleave_groups(items, get_group, get_seconds):
    """Spread the duration of each group evenly over the result. Each group starts with its longest items."""
    groups, positions = defaultdict(list), {}
    for item in sorted(items, key=get_seconds, reverse=True):
        groups[get_group(item)].append(item)
    for group in groups.values():
        elapsed_seconds, total_seconds = 0, sum(map(get_seconds, group))
        for item in group:
            positions[item] = (elapsed_seconds + get_seconds(item) / 2) / total_seconds
            elapsed_seconds += get_seconds(item)
    return sorted(items, key=positions.get)


def pytest_collection_modifyitems(config, items):
    """Keep the CPU load constant, and run the quick tests last, so that all workers finish together.

    A MySQL fleet uses about two cores, so one in every worker would saturate the machine.
    """
    durations = read_durations()

    def get_seconds(item):
        return durations.get(get_function_id(item.nodeid), UNRECORDED_SECONDS)

    def get_group(item):
        return item.path.parent, item.get_closest_marker("mysql") is None

    def is_last(item):
        return item.path.parent.name in QUICK_DIRECTORIES and get_function_id(item.nodeid) not in durations

    if config.getoption("quick"):
        config.hook.pytest_deselected(items=[item for item in items if not is_quick(item)])
        items[:] = filter(is_quick, items)
    first_items = [item for item in items if not is_last(item)]
    items[:] = [*interleave_groups(first_items, get_group, get_seconds), *filter(is_last, items)]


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
