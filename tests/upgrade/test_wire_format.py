"""Agents are upgraded first, so a controller of the previous release must decode what they send."""

import json

import msgspec
import pytest

from ackctl.protocol.messages import Report
from ackctl.protocol.recovery.inventory import InventoryEntry

OLD_SCRIPT = """
import json

import msgspec

from ackctl.protocol.messages import Report
from ackctl.protocol.recovery.inventory import InventoryEntry

print(json.dumps(msgspec.json.schema_components([Report, InventoryEntry])[1]))
"""


@pytest.fixture(scope="module")
def old_schemas(old_release):
    return json.loads(old_release.run_script(OLD_SCRIPT))


def get_wire_names(old_schemas, root_type):
    """Return the schemas under `root_type`, and their names that the previous release has too."""
    _, schemas = msgspec.json.schema_components([root_type])
    return schemas, sorted(schemas.keys() & old_schemas.keys())


def test_reports_have_no_new_enum_value(old_schemas):
    schemas, names = get_wire_names(old_schemas, Report)
    assert "InstanceState" in names
    new_values = [
        (name, value)
        for name in names
        for value in schemas[name].get("enum", ())
        if value not in old_schemas[name]["enum"]
    ]
    assert new_values == []


def test_new_fields_of_returned_configurations_default_to_unset(old_schemas):
    schemas, names = get_wire_names(old_schemas, InventoryEntry)
    strict_names = [name for name in names if old_schemas[name].get("additionalProperties") is False]
    assert "Configuration" in strict_names
    encoded_fields = [
        (name, field)
        for name in strict_names
        for field, schema in schemas[name]["properties"].items()
        if field not in old_schemas[name]["properties"]
        and ("default" in schema or field in schemas[name]["required"])
    ]
    assert encoded_fields == []
