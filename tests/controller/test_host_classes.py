"""Host classes in the fleet file, in placement, in the planner and in the checks of `apply`."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.changes import list_changes
from ackctl.config.fleet_file import parse_fleet_file
from ackctl.config.host_classes import compute_reserved_memory, resolve_engine_settings
from ackctl.config.spec import ClusterSpec, HostSpec, MysqlOverride, MysqlSettings
from ackctl.config.validation import ValidationError
from ackctl.controller.capacity.claims import SLOT_POOL
from ackctl.controller.http.commands.host_classes import adapt_restored_spec, validate_host_classes
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.fingerprint import compute_v1_fingerprint
from ackctl.controller.http.selection import select_hosts
from ackctl.controller.state.schema import CLAIM_PREFIX, StoredCluster
from ackctl.protocol.planner.settings import plan_engine_settings
from ackctl.protocol.view import ClusterView
from tests.support.controller_records import create_placed_record, create_resources
from tests.support.planned_cluster import PlannedCluster

GIB = 1024**3
OPTION = "innodb_buffer_pool_size"
OLD, NEW = {"generation": "6"}, {"generation": "7"}
SETTINGS = MysqlSettings(
    {OPTION: "48G"}, overrides=(MysqlOverride(host_labels=NEW, options={OPTION: "192G"}),)
)
SPEC = ClusterSpec(engine="mysql", replicas=2, ack_count=1, ack_floor=1, mysql=SETTINGS)
CLUSTER_TABLE = '[clusters.pay]\nengine = "mysql"\nreplicas = 2\nack_floor = 1\n'
OVERRIDE_TABLE = '[[clusters.pay.mysql.overrides]]\nhost_labels = { generation = "7" }\n'


def create_classed_resources():
    """A host whose name ends with 1 is old and has 64 GiB. The others are new and have 256 GiB."""
    resources = create_resources("a1 b1 c1 a2 b2 c2")
    for name, host in resources.hosts.items():
        labels, memory = (OLD, 64 * GIB) if name.endswith("1") else (NEW, 256 * GIB)
        resources.hosts[name] = replace(host, spec=replace(host.spec, labels=labels, memory=memory))
    return resources


def create_record(name, hosts, **settings):
    return replace(create_placed_record(name, hosts), spec=replace(SPEC, **settings))


def create_cache(*records):
    clusters = {record.name: StoredCluster(record=record) for record in records}
    return SimpleNamespace(
        hosts=SimpleNamespace(values=create_classed_resources().hosts),
        clusters=SimpleNamespace(values=clusters),
        get_existing_cluster=clusters.get,
    )


def test_last_matching_override_replaces_every_spelling_of_an_option():
    spec = parse_fleet_file(
        (
            f'{CLUSTER_TABLE}mysql.options = {{ loose-innodb-buffer-pool-size = "1G", back_log = 10 }}\n'
            f'{OVERRIDE_TABLE}options = {{ {OPTION} = "2G", back_log = 20 }}\n'
            f"{OVERRIDE_TABLE}options = {{ back_log = 30 }}\n"
        ).encode()
    ).clusters["pay"]
    expected = MysqlSettings({OPTION: "2G", "back_log": "30"})
    assert resolve_engine_settings(spec, NEW | {"rack": "1"}) == expected
    assert resolve_engine_settings(spec, OLD) == spec.engine_settings == MysqlSettings(spec.mysql.options)
    assert compute_reserved_memory(spec, HostSpec(address="a:1")) == GIB


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (
            f"{OVERRIDE_TABLE}options = {{ sync_binlog = 0 }}",
            r"overrides\[0\].options.sync_binlog cannot be set",
        ),
        (f'{OVERRIDE_TABLE}options = {{ sql-mode = "" }}', r"options.sql-mode='' cannot differ"),
        (f'{OVERRIDE_TABLE}options = {{ innodb_page_size = "4k" }}', "cannot differ"),
        ("mysql.overrides = [{ host_labels = {}, options = {} }]", "host_labels is empty"),
        ("mysql.overrides = [1]", "expected a table"),
        ("host_labels = { generation = 7 }", "host_labels.generation=7 is invalid"),
        ('host_labels = { generation = "a b" }', "host_label 'generation'='a b' is invalid"),
        ('[hosts.a]\naddress = "a:1"\nmemory = "1KiB"', "memory=1024B is below"),
        ('[hosts.a]\naddress = "a:1"\nlabels = { "a=b" = "c" }', "host a: label 'a=b'"),
    ],
)
def test_invalid_class_is_refused_with_its_key(text, message):
    with pytest.raises(ValidationError, match=message):
        parse_fleet_file((CLUSTER_TABLE + text).encode())


def test_declaration_without_classes_encodes_none_of_their_keys():
    host = HostSpec(address="a:1")
    assert msgspec.to_builtins(host) == {"address": "a:1", "zone": "default", "slots": 4}
    assert "overrides" not in msgspec.to_builtins(MysqlSettings())
    assert compute_v1_fingerprint("", host) != compute_v1_fingerprint("", replace(host, labels=NEW))


def test_changes_name_the_keys_of_an_override():
    changes = list_changes(
        replace(SPEC, mysql=MysqlSettings(SETTINGS.options)), replace(SPEC, host_labels=NEW)
    )
    assert {change.key: change.new for change in changes} == {
        "host_labels.generation": "7",
        "mysql.overrides.0.host_labels.generation": "7",
        f"mysql.overrides.0.options.{OPTION}": "192G",
    }


def test_placement_follows_host_labels_and_reserves_memory():
    resources, record = create_classed_resources(), create_record("pay", "b2 c2", host_labels=NEW)
    assert resources.choose_host(record, None).host == "a2"
    assert resources.choose_host(record, "a1") is None
    resources.put_record(create_record("other", "a2"))
    for ledger in (resources, resources.copy_resources()):
        assert ledger.choose_host(record, None) is None
    assert resources.describe_class_obstacle(record, None) == (
        f"{OPTION}=192GiB does not fit on a2, which has memory=256GiB with 192GiB reserved"
    )
    smaller = create_record("other", "a2", mysql=MysqlSettings({OPTION: "64G"}))
    assert resources.frees_memory("other", smaller)
    resources.put_record(smaller)
    assert resources.choose_host(record, None).host == "a2"


def test_concurrent_placements_cannot_reserve_the_same_memory():
    resources = create_classed_resources()
    resources.put_record(create_record("other", ""))
    claims = {resources.choose_claims(create_record(f"db{index}", "a2")) for index in range(20)}
    assert claims == {frozenset({f"{CLAIM_PREFIX}{SLOT_POOL}a2/0"})}
    resources.ledger.set_claims("other/transaction", claims.pop())
    assert resources.choose_host(create_record("pay", ""), "a2") is None


def test_blocked_cluster_names_its_host_labels():
    cluster = PlannedCluster(resources=create_classed_resources(), host_labels=NEW)
    assert {item.placement.host for item in cluster.record.instances.values()} == {"a2", "b2", "c2"}
    cluster.declare(replicas=3)
    cluster.run_for(1)
    assert cluster.outcome.reason.code == "no_capacity"
    assert 'host_labels={generation="7"}' in cluster.outcome.reason.describe()


def test_each_instance_gets_the_options_of_its_host_and_keeps_them_if_that_is_unregistered():
    resources, record = create_classed_resources(), create_record("pay", "a1 b2")
    for step in list(plan_engine_settings(ClusterView(record, {}, 0), resources)):
        record = step.apply(record, 0)
    assert [item.configuration.engine_settings for item in record.instances.values()] == [
        MysqlSettings({OPTION: "48G"}),
        MysqlSettings({OPTION: "192G"}),
    ]
    del resources.hosts["b2"]
    assert not list(plan_engine_settings(ClusterView(record, {}, 0), resources))


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"host_labels": {"generation": "8"}}, 'host_labels={generation="8"} matches no host'),
        ({"host_labels": NEW, "zones": ("d",)}, r"matches no host in zones=\['d'\]"),
        ({"mysql": MysqlSettings({OPTION: "1T"})}, f"{OPTION}=1TiB fits no host.*memory=256GiB"),
        ({"mysql": MysqlSettings({OPTION: "192G"})}, r"host a1: memory=64GiB is below.*\(pay: 192GiB\)"),
    ],
)
def test_impossible_declaration_is_refused(settings, message):
    cache = create_cache(create_record("pay", "a1 b1 c1"))
    validate_host_classes(cache, api.ApplyRequest(clusters={"pay": replace(SPEC, host_labels=NEW)}))
    with pytest.raises(ValidationError, match=message):
        validate_host_classes(cache, api.ApplyRequest(clusters={"pay": replace(SPEC, **settings)}))


def test_wrong_label_on_an_old_host_is_refused_and_a_stored_excess_blocks_nothing():
    cache = create_cache(create_record("pay", "a1 b1"), create_record("other", "b1"))
    validate_host_classes(cache, api.ApplyRequest(clusters={"pay": replace(SPEC, replicas=3)}))
    with pytest.raises(ValidationError, match="host a1: memory=64GiB"):
        validate_host_classes(
            cache, api.ApplyRequest(hosts={"a1": replace(cache.hosts.values["a1"].spec, labels=NEW)})
        )


def test_restore_of_a_backup_from_before_a_refresh_uses_the_present_hosts():
    cache = create_cache(create_record("pay", "a2", host_labels=NEW))
    saved = replace(SPEC, host_labels={"generation": "5"}, mysql=MysqlSettings(SETTINGS.options))
    assert adapt_restored_spec(cache, saved, "pay") == (replace(SPEC, host_labels=NEW), [])
    spec, (warning,) = adapt_restored_spec(cache, saved, "file:///backups")
    assert spec == replace(saved, host_labels=UNSET)
    assert 'host_labels={generation="5"} matches no host' in warning


def test_labels_narrow_a_selection_of_hosts():
    def select_names(*labels, **fields):
        return select_hosts(create_classed_resources().hosts, api.CordonRequest(host_labels=labels, **fields))

    assert select_names("generation=6") == ("a1", "b1", "c1")
    assert select_names("generation=6", zones=("b",)) == ("b1",)
    for labels, hosts, message in (
        (("generation",), (), "expected key=value"),
        (("generation=6", "generation=7"), (), "no selected host has the label 'generation=7'"),
        (("generation=6",), ("a2",), "host a2 lacks the label"),
    ):
        with pytest.raises(RequestError, match=message):
            select_names(*labels, hosts=hosts)
