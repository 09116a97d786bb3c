"""Checks of a history. Each yields one message per violation; PROMISES.md maps them to promises."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import islice

from tests.independent.history import History, Read, Write, get_amounts, is_subset, merge_gtid_sets

FAILOVER_MARK_PREFIX = "acc00001-"  # From mysql.md.


def get_lowest_floor(history: History, start: float, end: float) -> int:
    earlier_floors = [floor for time, floor in history.floors if time <= start]
    return min(earlier_floors[-1:] + [floor for time, floor in history.floors if start < time <= end])


def check_durability(history: History) -> Iterator[str]:
    """Every instance of the final status holds every acknowledged write."""
    for instance in history.final_status["instances"]:
        rows = history.final_rows.get(instance["name"], {})
        for write in history.writes:
            if write.outcome == "acknowledged" and rows.get(write.key) != write.value:
                yield f"{instance['name']} lacks {write}"


def check_prepared_writes(history: History) -> Iterator[str]:
    """A prepared XA transaction survives until a retry commits it, even if no XA COMMIT gets an answer."""
    primary_rows = history.final_rows[history.final_status["primary"]]
    for write in history.writes:
        if write.is_prepared and primary_rows.get(write.key) != write.value:
            yield f"the primary lacks {write}"


def check_refused_writes(history: History) -> Iterator[str]:
    """Every row and every read comes from a write that was sent and not refused."""
    possible_rows = {write.key: write.value for write in history.writes if write.outcome != "refused"}
    for instance, rows in history.final_rows.items():
        for key, value in rows.items():
            if possible_rows.get(key) != value:
                yield f"{instance} holds {key}={value}, which was refused or never sent"
    for read in history.reads:
        if read.value is not None and possible_rows.get(read.key) != read.value:
            yield f"{read} returned a value that was refused or never sent"


def check_convergence(history: History) -> Iterator[str]:
    """A write with an unknown outcome ends on all instances or on none."""
    primary_rows = history.final_rows[history.final_status["primary"]]
    for instance, rows in history.final_rows.items():
        for key, _ in rows.items() ^ primary_rows.items():
            yield f"{instance} and the primary differ in key {key}"


def check_ack_floor(history: History) -> Iterator[str]:
    for record in [*history.writes, *history.primary_samples]:
        floor = get_lowest_floor(history, record.start, record.end)
        if record.ack_count is not None and record.ack_count < floor:
            yield f"{record} is below ack_floor={floor}"


def check_quorum_outages(history: History) -> Iterator[str]:
    """A write sent without a quorum neither succeeds nor is visible on its primary until one returns."""
    for outage, instance in [(outage, None) for outage in history.quorum_outages] + history.isolations:
        writes = {
            write.key: write
            for write in history.writes
            if outage.contains(write.start, write.start) and instance in (None, write.instance)
        }
        for write in writes.values():
            if write.outcome == "acknowledged" and write.end <= outage.end:
                yield f"{write} succeeded during {outage}"
        for read in history.reads:
            is_pending = read.key in writes and read.end <= outage.end
            if is_pending and read.value is not None and read.instance == writes[read.key].instance:
                yield f"{read} returned uncommitted data during {outage}"


def check_error_messages(history: History) -> Iterator[str]:
    """The simulator's gate errors name the required and the available acks."""
    for write in history.writes:
        if write.error.startswith(("NOREPLICAS", "UNKNOWN")) and len(re.findall(r"\d+", write.error)) < 2:
            yield f"{write} does not name both counts"


def check_stale_reads(history: History) -> Iterator[str]:
    """An instance answers only with its own commits and all those from before it started."""
    starts = history.crashes + [
        (event["time"], event["details"]["instance"])
        for event in history.events
        if event["kind"] == "add_instance"
    ]
    for read, write in list_missed_writes(history):
        has_started = any(name == read.instance and write.end < time < read.start for time, name in starts)
        if has_started or write.instance == read.instance:
            yield f"{read} missed {write}"


def check_deposed_primaries(history: History) -> Iterator[str]:
    """An isolated primary answers no read that is sent after its successor's first commit."""
    for isolation, instance in history.lease_outages:
        commit_times = [
            write.end
            for write in history.writes
            if write.outcome == "acknowledged"
            and write.instance != instance
            and write.start >= isolation.start
        ]
        deposed_at = min(commit_times, default=isolation.end)
        for read in history.reads:
            if read.instance == instance and deposed_at < read.start and read.end <= isolation.end:
                yield f"{read} was answered after a successor had committed at {deposed_at}"


def list_missed_writes(history: History) -> Iterator[tuple[Read, Write]]:
    """Yield each read that lacks a write which had succeeded before the read was sent."""
    writes = {write.key: write for write in history.writes if write.outcome == "acknowledged"}
    for read in history.reads:
        if read.value is None and read.key in writes and writes[read.key].end <= read.start:
            yield read, writes[read.key]


def check_primary_reads(history: History) -> Iterator[str]:
    """A writable instance returns every write that has succeeded, on whichever instance."""
    for read, write in list_missed_writes(history):
        if read.is_from_primary and not any(
            name == read.instance and interval.contains(read.start, read.start)
            for interval, name in history.lease_exemptions
        ):
            yield f"{read} missed {write}"


def check_monotonic_reads(history: History) -> Iterator[str]:
    """An instance that has returned an acknowledged write never answers without it again."""
    first_read_times: dict[tuple[str, str], float] = {}
    for read in history.reads:
        if read.value is not None:
            first_read_times.setdefault((read.instance, read.key), read.end)
    for read, write in list_missed_writes(history):
        if first_read_times.get((read.instance, read.key), read.start) < read.start:
            yield f"{read} missed {write}, which that instance had returned"


def check_read_outages(history: History) -> Iterator[str]:
    for outage, instance in history.read_outages:
        for read in history.reads:
            if read.instance == instance and outage.contains(read.start, read.end):
                yield f"{read} was answered during {outage}"


def check_snapshots(history: History) -> Iterator[str]:
    """A reader sees whole transfers, and never an instance that omits fsyncs."""
    for snapshot in history.snapshots:
        if snapshot.balance_sum != 0 or not snapshot.is_synced:
            yield f"{snapshot} has a partial transfer or omits fsyncs"


def list_wrong_accounts(
    history: History, name: str, rows: dict[str, str], accounts: dict[int, tuple[int, int]]
) -> Iterator[str]:
    """The transfers in `rows` must have written each version of an account once, and explain its row."""
    versions, balances = defaultdict(list), Counter()
    for write in history.writes:
        if write.key in rows:
            balances.update(get_amounts(write))
            for account, version in write.account_versions.items():
                versions[account].append(version)
    for account, (version, balance) in accounts.items():
        if sorted(versions[account]) != list(range(1, version + 1)) or balances[account] != balance:
            yield (
                f"account {account} on {name} has version={version} and balance={balance}, but "
                f"{len(versions[account])} transfers with the sum {balances[account]}"
            )


def check_transfers(history: History) -> Iterator[str]:
    for instance, accounts in history.final_accounts.items():
        yield from list_wrong_accounts(history, instance, history.final_rows.get(instance, {}), accounts)


def check_restores(history: History) -> Iterator[str]:
    """A restore has whole transfers, every write up to its target, and no later or discarded one."""
    primary_rows = history.final_rows[history.final_status["primary"]]
    for restore in history.restores:
        for write in history.writes:
            value = restore.rows.get(write.key)
            if value is None:
                if write.outcome == "acknowledged" and write.end < restore.included_before:
                    yield f"{restore} lacks {write}"
            elif write.start > restore.excluded_after or value != primary_rows.get(write.key):
                yield f"{restore} holds {write}, which is after its target or not on the primary"
        yield from list_wrong_accounts(history, str(restore), restore.rows, restore.accounts)


def is_sent_to_restarting_replica(history: History, write: Write) -> bool:
    """These clients also write to replicas, whose shutdown can end a connection before the refusal."""
    kinds = [
        event["kind"]
        for event in history.events
        if event["kind"] in ("detach_for_restart", "postpone_restart", "finish_restart")
        and event["details"]["instance"] == write.instance
        and event["time"] <= write.start
    ]
    return kinds[-1:] == ["detach_for_restart"]


def check_known_outcomes(history: History) -> Iterator[str]:
    for interval in history.planned_intervals:
        for write in history.writes:
            is_unknown = write.outcome == "unknown" and interval.contains(write.start, write.start)
            if is_unknown and not is_sent_to_restarting_replica(history, write):
                yield f"{write} has an unknown outcome during a planned change"


def check_removal_proofs(history: History) -> Iterator[str]:
    """A stop follows a barrier that covers all earlier commits and is on the primary and K others.

    A barrier omits the announced no-ops. `check_convergence` would report one that has changed a row.
    It also omits the failover marks, which are GTIDs without a transaction.
    """
    removal_times, no_op_sets = {}, []
    for event in history.events:
        if event["kind"] == "accept_no_ops":
            no_op_sets.append(dict(event["details"]["gtid_set"][0]))
        if event["kind"] == "begin_removal":
            removal_times[event["details"]["instance"]] = event["time"]
        if event["kind"] != "stop_instance":
            continue
        instance, proof = event["details"]["instance"], event["details"].get("proof")
        if not proof or instance not in removal_times:
            yield f"{instance} was stopped without begin_removal or without a proof"
            continue
        floor = get_lowest_floor(history, removal_times[instance], event["time"])
        if len(set(proof["holders"]) - {instance}) <= floor:
            yield f"the proof for {instance} has holders={proof['holders']} at ack_floor={floor}"
        barrier = merge_gtid_sets(dict(proof["barrier"][0]), *no_op_sets)
        for sample in history.primary_samples:
            transactions = {
                origin: intervals
                for origin, intervals in sample.committed_set.items()
                if not origin.startswith(FAILOVER_MARK_PREFIX)
            }
            if sample.end < removal_times[instance] and not is_subset(transactions, barrier):
                yield f"the barrier {barrier} for {instance} does not cover {sample}"


def check_availability(history: History) -> Iterator[str]:
    for interval in history.healthy_intervals:
        writes = [write for write in history.writes if interval.contains(write.start, write.start)]
        primaries = {write.instance for write in writes if write.outcome == "acknowledged"}
        if len(primaries) != 1:
            yield f"expected commits on one instance during {interval}, got {sorted(primaries)}"
        for write in writes:
            if write.instance in primaries and write.outcome != "acknowledged" and write.end <= interval.end:
                yield f"{write} failed with a healthy quorum"


def check_ack_count_limits(history: History) -> Iterator[str]:
    for interval, limit in history.ack_count_limits:
        for record in [*history.writes, *history.primary_samples]:
            if interval.contains(record.start, record.end) and (record.ack_count or 0) > limit:
                yield f"{record} has K above the {limit} caught-up replicas"


def check_statuses(history: History) -> Iterator[str]:
    """`ready` matches the spec, every other state has a reason, and members have distinct hosts."""
    for status in [*history.statuses, history.final_status]:
        hosts = [instance["host"] for instance in status["instances"]]
        if len(set(hosts)) != len(hosts) and status["state"] == "ready":
            yield f"two members share a host: {status}"
        if status["state"] not in ("ready", "resizing", "degraded", "blocked", "paused", "deleted"):
            yield f"undocumented state: {status}"
        if not status["reason"] or status["reason_code"] == "planner_failed":
            yield f"missing reason or planner failure: {status}"
        if status["state"] == "ready" and not (
            len(status["instances"]) == status["spec"]["replicas"] + 1
            and status["ack_count"] == status["spec"]["ack_count"]
            and sum(instance["acking"] for instance in status["instances"]) >= status["ack_count"]
            and [item["name"] for item in status["instances"] if item["role"] == "primary"]
            == [status["primary"]]
        ):
            yield f"ready does not match the spec: {status}"


def check_completion(history: History) -> Iterator[str]:
    status = history.final_status
    if status["state"] != "ready" or not history.declared_spec.items() <= status["spec"].items():
        yield f"expected ready with {history.declared_spec}, got {status}"


def check_instance_names(history: History) -> Iterator[str]:
    names = Counter(
        event["details"]["instance"] for event in history.events if event["kind"] == "add_instance"
    )
    yield from (f"{name} was created {count} times" for name, count in names.items() if count > 1)


CHECKS = (
    check_durability,
    check_prepared_writes,
    check_refused_writes,
    check_convergence,
    check_ack_floor,
    check_quorum_outages,
    check_error_messages,
    check_stale_reads,
    check_deposed_primaries,
    check_primary_reads,
    check_monotonic_reads,
    check_read_outages,
    check_snapshots,
    check_transfers,
    check_restores,
    check_known_outcomes,
    check_removal_proofs,
    check_availability,
    check_ack_count_limits,
    check_statuses,
    check_completion,
    check_instance_names,
)


def find_violations(history: History) -> dict[str, list[str]]:
    """Return the first three violations of each failed check, by the check's name."""
    results = {check.__name__: list(islice(check(history), 3)) for check in CHECKS}
    return {name: messages for name, messages in results.items() if messages}
