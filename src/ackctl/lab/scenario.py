"""The scenario file: a fleet, its traffic, and a sequence of actions and faults."""

import difflib
import fnmatch
from collections.abc import Mapping
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from ackctl.config.fleet_file import Fleet, convert_fleet
from ackctl.config.spec import EngineName
from ackctl.config.toml_tables import convert_table, parse_toml
from ackctl.config.units import DURATION, RATE, SIZE, Unit, parse_duration
from ackctl.config.validation import ValidationError
from ackctl.lab.experiment import Traffic
from ackctl.lab.faults import AnyFault
from ackctl.lab.faults.targets import ROLES, is_selector_valid
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.jobs import AnyJob
from ackctl.lab.local.layout import plan_hosts
from ackctl.protocol import steps as planner_steps
from ackctl.protocol.names import convert_to_snake_case

FLEET_TABLES = ("defaults", "limits", "hosts", "clusters")
SPEC_COMMANDS = ("resize", "cancel", "apply")
STEP_EVENT_KINDS = [convert_to_snake_case(name) for name in planner_steps.__all__]
DEFAULT_STEP_TIMEOUT = 180.0


def parse_signed_duration(text: str) -> float:
    return -parse_duration(text[1:]) if text.startswith("-") else parse_duration(text)


SCENARIO_UNITS = {
    **dict.fromkeys(("at", "delay", "duration", "timeout", "latency", "start"), DURATION),
    "offset": Unit(parse_signed_duration, "-1h"),
    "bandwidth": RATE,
    "capacity": SIZE,
    "size": SIZE,
}


class Resize(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    replicas: int | None = None
    ack_count: int | None = None
    ack_floor: int | None = None
    remove: tuple[str, ...] = ()
    """Instance names or roles."""


class ScenarioStep(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Steps run in sequence. The fields of one step take effect in the order of their declaration."""

    cluster: str = "*"
    """A name or shell pattern, which limits events, roles, `resize`, `cancel` and `wait`."""
    at: float = 0.0
    """The earliest start, from the start of the load."""
    on_event: str | None = None
    """Wait for an event of this kind, logged after the last action began and after the last awaited event."""
    delay: float = 0.0
    phase: str | None = None
    resize: Resize | None = None
    cancel: bool = False
    command: tuple[str, ...] = ()
    """Arguments of `ackctl`. A target in braces, such as `{replica}`, is replaced by the selected name."""
    start_controller: bool = False
    job: AnyJob | None = None
    """Runs while later steps do, for at most `timeout`."""
    fault: AnyFault | None = None
    duration: float | None = None
    """When `fault` heals, while later steps run. By default it lasts until `heal` or the last step's end."""
    heal: bool = False
    wait: Literal["healed", "stable", "ready", "degraded", "blocked", "paused", "writes"] | None = None
    timeout: float = DEFAULT_STEP_TIMEOUT
    is_optional: bool = False
    """Continue if the event does not occur, no target exists, the action is refused or the job fails."""


class ScenarioSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: Literal[1] = 1
    seed: Annotated[int, Meta(ge=0)] = 0
    local: FleetOptions = FleetOptions()
    traffic: Traffic = Traffic()
    steps: tuple[ScenarioStep, ...] = ()
    timeout: float = DEFAULT_STEP_TIMEOUT
    """The time that the clusters have to become ready after the last step."""
    max_p99_ratio: Annotated[float, Meta(gt=0)] | None = None
    """The run fails if p99 during a scale-up reaches this multiple of its baseline."""


class Scenario(Struct, frozen=True):
    fleet: Fleet
    settings: ScenarioSettings


def parse_scenario(content: bytes, engine: EngineName | None = None) -> Scenario:
    """Raise `ValidationError` for an invalid file. `engine` replaces the engine of every cluster."""
    document = parse_toml(content)
    fleet_document = {key: document.pop(key) for key in FLEET_TABLES if key in document}
    fleet = convert_fleet(replace_engine(fleet_document, engine) if engine else fleet_document)
    settings = convert_table(document, ScenarioSettings, "scenario", SCENARIO_UNITS)
    if any(step.fault and step.fault.needs_instrumentation for step in settings.steps):
        options = msgspec.structs.replace(settings.local, injects_faults=True)
        settings = msgspec.structs.replace(settings, local=options)
    scenario = Scenario(fleet, settings)
    if problems := find_problems(scenario):
        raise ValidationError(*problems)
    return scenario


def replace_engine(document: Mapping[str, Any], engine: EngineName) -> dict[str, Any]:
    clusters = document.get("clusters", {})
    if isinstance(clusters, dict):
        clusters = {
            name: table | {"engine": engine} if isinstance(table, dict) else table
            for name, table in clusters.items()
        }
    return {**document, "clusters": clusters}


def get_placeholder(argument: str) -> str | None:
    return argument[1:-1] if argument.startswith("{") and argument.endswith("}") else None


def find_problems(scenario: Scenario) -> list[str]:
    clusters = list(scenario.fleet.clusters)
    options = scenario.settings.local
    problems = [] if clusters else ["scenario: no cluster is declared; add a table [clusters.NAME]"]
    added_controller_count = sum(step.start_controller for step in scenario.settings.steps)
    node_names = [
        *plan_hosts(scenario.fleet, options),
        *(f"controller-{index + 1}" for index in range(options.controller_count + added_controller_count)),
        *(
            f"store-{index + 1}"
            for index in range(options.etcd_member_count if options.store == "etcd" else 0)
        ),
    ]
    for index, step in enumerate(scenario.settings.steps):
        location = f"scenario: steps[{index}]"
        if not fnmatch.filter(clusters, step.cluster):
            problems.append(f"{location}.cluster={step.cluster!r} matches none of {', '.join(clusters)}")
        if step.command and step.command[0] in SPEC_COMMANDS:
            problems.append(
                f"{location}.command={step.command[0]!r} bypasses the checker; use the key resize or cancel"
            )
        # Agents and operators add kinds of their own, so only a near match is taken for a misspelling.
        near_kinds = difflib.get_close_matches(step.on_event or "", STEP_EVENT_KINDS, n=1, cutoff=0.9)
        if near_kinds and near_kinds != [step.on_event]:
            problems.append(
                f"{location}.on_event={step.on_event!r} is unknown; did you mean {near_kinds[0]!r}?"
            )
        if step.duration is not None and step.fault is None:
            problems.append(f"{location}.duration needs a fault; use delay to wait")
        selectors = [selector for argument in step.command if (selector := get_placeholder(argument))]
        selectors += step.resize.remove if step.resize else ()
        selectors += [step.job.target] if step.job else ()
        if step.fault:
            if not step.fault.target and step.fault.needs_target:
                problems.append(f"{location}.fault needs a target")
            for target in (step.fault.target, getattr(step.fault, "peers", ())):
                selectors += [target] if isinstance(target, str) else target
        problems += [
            f"{location}: the target {selector!r} is neither a name nor one of {', '.join(ROLES)}"
            for selector in selectors
            if not is_selector_valid(selector, node_names, clusters)
        ]
    return problems
