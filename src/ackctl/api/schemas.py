"""The OpenAPI description of the API and the JSON Schema of the fleet file, generated from the types."""

from importlib.metadata import version
from typing import Any

import msgspec

from ackctl.api import types
from ackctl.config import spec
from ackctl.config.fleet_file import FLEET_UNITS, Fleet
from ackctl.config.validation import CLUSTER_NAME_PATTERN, HOST_NAME_PATTERN

Schema = dict[str, Any]


def create_openapi_document() -> Schema:
    route_types = [t for route in types.ROUTES for t in (route.request_type, route.response_type)]
    _, components = msgspec.json.schema_components(
        [*route_types, types.ErrorResponse], ref_template="#/components/schemas/{name}"
    )
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "ackctl controller API",
            "version": version("ackctl"),
            "description": types.__doc__,
        },
        "security": [{"token": []}],
        "paths": {
            route.path: {route.method.lower(): _create_operation(route, components)} for route in types.ROUTES
        },
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _create_operation(route: types.Route[Any, Any], components: Schema) -> Schema:
    def describe_body(body_type: type) -> Schema:
        return {
            "content": {
                "application/json": {"schema": {"$ref": f"#/components/schemas/{body_type.__name__}"}}
            }
        }

    operation: Schema = {
        "operationId": route.path.rpartition("/")[2],
        "summary": route.summary,
        "responses": {"200": {"description": "Success", **describe_body(route.response_type)}}
        | {
            str(status): {"description": code, **describe_body(types.ErrorResponse)}
            for code, status in types.ERROR_STATUSES.items()
        },
    }
    if route.method == "POST":
        return operation | {"requestBody": {"required": True, **describe_body(route.request_type)}}
    fields = components[route.request_type.__name__]["properties"]
    return operation | {
        "parameters": [{"name": name, "in": "query", "schema": fields[name]} for name in fields]
    }


def create_fleet_schema() -> Schema:
    """Describe keys and types. `ackctl validate` also checks the relations between values."""
    _, definitions = msgspec.json.schema_components([Fleet], ref_template="#/$defs/{name}")
    for definition in definitions.values():
        properties = definition["properties"]
        for key in properties.keys() & FLEET_UNITS.keys():
            description = {k: v for k, v in properties[key].items() if k == "description"}
            properties[key] = description | {
                "anyOf": [{"type": "string", "pattern": r"^\s*[0-9.]+\s*[A-Za-z]"}, {"const": 0}],
                "examples": [FLEET_UNITS[key].example],
            }
    for name in ("SimSettings", "MysqlSettings", "ClusterSpec"):
        # The engine tag is implied, and a cluster's required keys can come from `defaults`.
        definitions[name].pop("required", None)
    for key in ("replicas", "ack_count", "ack_floor"):
        definitions["ClusterSpec"]["properties"][key] |= {"minimum": 1, "maximum": spec.MAX_REPLICA_COUNT}
    option_schema = {"type": ["string", "number", "boolean"]}
    for name in ("MysqlSettings", "MysqlOverride"):
        definitions[name]["properties"]["options"]["additionalProperties"] = option_schema
    root = definitions.pop("Fleet")
    root["properties"]["defaults"] = {"$ref": "#/$defs/ClusterSpec"}
    root["properties"]["clusters"]["propertyNames"] = {"pattern": f"^{CLUSTER_NAME_PATTERN}$"}
    root["properties"]["hosts"]["propertyNames"] = {"pattern": f"^{HOST_NAME_PATTERN}$"}
    return {
        "$schema": "https://json-schema.org/draft/2020-12/schema",
        **root,
        "title": "ackctl fleet file",
        "$defs": definitions,
    }
