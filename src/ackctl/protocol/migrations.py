"""Conversion of the records and instance states that an earlier version stored.

Each function edits decoded JSON in place. It must be deterministic: controllers migrate a value whenever they
read it, and store the result only with its next change. A field with a default needs no migration.
"""

from collections.abc import Callable, Mapping
from typing import Any, Final

import msgspec

from ackctl.protocol.instance.provisioning import ProvisioningPhase

FORMAT_VERSION: Final = 5
"""Versions 3 and 4 add only fields with defaults to version 2, so all three share one migration."""

Document = dict[str, Any]


def migrate_document(document: Document, migrations: Mapping[int, Callable[[Document], None]]) -> Document:
    """Return `document` in `FORMAT_VERSION`. The key of each migration is the last version that needs it."""
    version = document["format_version"]
    try:
        for last_version, migrate in sorted(migrations.items()):
            if version <= last_version:
                migrate(document)
    except (LookupError, TypeError, AttributeError) as error:
        raise msgspec.DecodeError(f"the value does not match format_version={version}: {error!r}") from error
    return document | {"format_version": FORMAT_VERSION}


def migrate_instance_state_v1(document: Document) -> None:
    attempt = document.pop("attempt") or {}
    if document.pop("has_had_data"):
        has_answered = document["incarnation"] or document["configuration"]["incarnation"]
        phase = ProvisioningPhase.CATCHING_UP if has_answered else ProvisioningPhase.RECOVERING
    elif attempt.get("error"):
        phase = ProvisioningPhase.FAILED
    else:
        phase = ProvisioningPhase.COPYING if attempt.get("is_initialized") else ProvisioningPhase.EMPTY
    document["provisioning"] = {
        "phase": phase,
        "attempt": attempt.get("number"),
        "error": attempt.get("error"),
    }


def migrate_record_v1(record: Document) -> None:
    del record["format_version"]
    record["last_instance_number"] = record.pop("instance_count")
    record["is_imported"] = record.pop("is_adopted")
    record["mode"] = _extract_mode(record)
    previous_spec = record["previous_spec"]
    is_shrinking = previous_spec is not None and previous_spec["replicas"] > record["spec"]["replicas"]
    for instance in record["instances"].values():
        _split_replacement_cause(instance, is_shrinking)


def migrate_record_v4(record: Document) -> None:
    """Versions 1 to 4 stored a defect as a cause of a replacement, and did not verify rows.

    The members count as verified, except those that an unfinished change or repair is adding.
    """
    if record["spec"]["engine"] == "sim" and record["completed_generation"] < record["generation"]:
        # The running simulators of those versions cannot hash rows, so the change would wait forever.
        record["is_verification_waived"] = True
    for instance in record["instances"].values():
        generation, donor = instance.get("added_generation", 0), instance.get("cloned_from")
        is_new = generation > max(record["completed_generation"], 1)
        if record["established_ack_count"] and (is_new or not instance.get("has_data")):
            instance["rows"] = {"is_cloned": True}
        if donor and (generation > 1 or instance.get("is_repair") or "rows" in instance):
            instance.setdefault("rows", {})["ancestors"] = [donor]
        if instance.get("detected_cause") in ("errant", "incomplete", "wiped", "log_purged", "reuse_failed"):
            instance["defect"] = {"kind": instance.pop("detected_cause")}


def _extract_mode(record: Document) -> Document:
    is_unmanaged, is_restored = record.pop("needs_adoption"), record.pop("is_restored")
    if hosts := record.pop("adoption_hosts"):
        return {"type": "Importing", "hosts": hosts}
    return {"type": "Recovering", "needs_fleet_file": is_restored} if is_unmanaged else {"type": "Managed"}


def _split_replacement_cause(instance: Document, is_shrinking: bool) -> None:
    """Version 1 stored a requested removal as a requested replacement with a lower replica count."""
    cause, to_host = instance.pop("replacement_cause", None), instance.pop("replacement_host", None)
    if cause == "requested" and is_shrinking and not to_host:
        instance["request"] = {"type": "RequestedRemoval"}
    elif cause == "requested" or to_host:
        instance["request"] = {"type": "RequestedReplacement", "to_host": to_host}
    if cause != "requested":
        instance["detected_cause"] = cause
