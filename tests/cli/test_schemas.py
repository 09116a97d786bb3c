import json
import tomllib

import jsonschema
import msgspec
import openapi_spec_validator
import pytest

from ackctl.api import types as api
from ackctl.api.schemas import create_fleet_schema, create_openapi_document
from tests.support.api_statuses import create_status
from tests.support.programs import CHECKOUT

EXAMPLE = (CHECKOUT / "examples/fleet.toml").read_text()


def test_openapi_document_is_valid_and_describes_real_responses():
    document = json.loads(msgspec.json.encode(create_openapi_document()))
    openapi_spec_validator.validate(document)
    assert document["paths"].keys() == {route.path for route in api.ROUTES}
    content = document["paths"]["/v1/status"]["get"]["responses"]["200"]["content"]
    schema = content["application/json"]["schema"] | {"components": document["components"]}
    response = api.StatusResponse(clusters=(create_status(state="resizing"),))
    jsonschema.validate(json.loads(msgspec.json.encode(response)), schema)


def test_fleet_schema_accepts_the_example():
    jsonschema.validate(tomllib.loads(f"{EXAMPLE}mysql.options.max_connections = 500"), create_fleet_schema())


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("ack_count =", "ack_cuont ="),
        ('"1s"', "1"),
        ("replicas = 3", "replicas = 9"),
        (".payments]", ".Payments]"),
        ("[defaults.sim]", '[defaults.sim]\nsize = "1MB"'),
    ],
)
def test_fleet_schema_rejects_mistakes(old, new):
    with pytest.raises(jsonschema.ValidationError):
        jsonschema.validate(tomllib.loads(EXAMPLE.replace(old, new)), create_fleet_schema())
