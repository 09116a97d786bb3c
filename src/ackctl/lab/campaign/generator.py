"""Generates the scenario of a seed.

A scenario stays within the promises: it loses the data of at most one copy at a time, while no other copy
restarts, and only after the cluster has recovered from earlier faults. Every cluster must therefore keep
each acknowledged write and become ready without an operator.
"""

import random
from typing import Any, get_args

import tomli_w

from ackctl.config.spec import EngineName
from ackctl.lab.local.crash_points import CutStep
from ackctl.lab.local.layout import ZONES

Table = dict[str, Any]

CLUSTER = "orders"
HOSTS = tuple(f"host-{number}" for number in range(1, 9))
MAX_REPLICAS: dict[EngineName, int] = {"sim": 5, "mysql": 4}
MAX_ACK_COUNTS: dict[EngineName, int] = {"sim": 3, "mysql": 2}
RECOVERY_TIMEOUTS: dict[EngineName, str] = {"sim": "90s", "mysql": "240s"}
EVENT_TIMEOUTS: dict[EngineName, str] = {"sim": "6s", "mysql": "20s"}

INSTANCE_TARGETS = ("primary", "primary", "acker", "acker", "replica", "donor", "recipient")
GROWTH_EVENTS = ("add_instance", "start_clone", "finish_provisioning", "start_acking")
REUSE_EVENTS = ("reuse_instance", "register_incarnation", "start_acking")
REMOVAL_EVENTS = ("begin_removal", "stop_acking", "stop_instance")
FAILOVER_EVENTS = ("start_failover", "fence_instance", "promote")
SWITCHOVER_EVENTS = ("gate_writes", "promote")


def generate_scenario(seed: int, engine: EngineName, round_count: int = 3) -> str:
    """Return the text of a scenario file. Equal arguments give an equal text."""
    return tomli_w.dumps(ScenarioGenerator(seed, engine).generate_document(round_count))


def format_seconds(seconds: float) -> str:
    return f"{seconds:.3f}s"


def plan_uncordon(steps: list[Table]) -> list[Table]:
    is_draining = any(step.get("command", [""])[0] == "drain" for step in steps)
    return [{"command": ["uncordon", *HOSTS]}] if is_draining else []


def causes_failover(fault: Table) -> bool:
    is_fatal = fault["kind"] in ("kill", "pause", "power_loss", "wipe", "destroy", "full_disk", "partition")
    return is_fatal and fault.get("target") in ("primary", "host:primary") and not fault.get("peers")


class ScenarioGenerator:
    def __init__(self, seed: int, engine: EngineName) -> None:
        self._seed = seed
        self._engine = engine
        self._random = random.Random(f"{engine}-{seed}")
        self._store = self._random.choice(("sqlite", "sqlite", "sqlite", "etcd"))
        self._counts = self._draw_counts()

    def generate_document(self, round_count: int) -> Table:
        choose = self._random.choice
        rate = choose((300, 2000)) if self._engine == "sim" else 150
        cluster = {
            "engine": self._engine,
            **self._counts,
            "max_clone_rate": "2MiB/s" if self._engine == "sim" else "32MiB/s",
            "removal_retention": choose(("0s", "1s", "1h")),
            "replace_after": choose(("5s", "10m")) if self._engine == "sim" else choose(("20s", "10m")),
            "clone_stall_timeout": "4s" if self._engine == "sim" else "20s",
            "sim": {
                "data_size": "2MiB",
                "link_bandwidth": "16MiB/s",
                "log_retention": choose(("256KiB", "256MiB")),
                "sync_before_ack": choose((True, False)),
                "recovery_time": choose(("200ms", "200ms", "5s")),
                # A transfer is three transactions, so a slow applier reduces its lag by 1 s each second.
                "apply_rate": choose((0, 6 * rate)),
                "long_transaction_duration": choose(("1s", "8s")),
            },
        }
        document: Table = {
            "seed": self._seed,
            "timeout": RECOVERY_TIMEOUTS[self._engine],
            "local": {"host_count": len(HOSTS), "controller_count": choose((1, 2)), "store": self._store},
            "traffic": {"rate": rate},
            "limits": {"mass_failure_grace": "10s"},
            "clusters": {CLUSTER: cluster},
            "steps": [
                step
                for _ in range(round_count)
                for step in self._add_job(self._add_cut_crash(self._generate_round()))
            ],
        }
        if cluster["removal_retention"] == "1h":
            document["steps"] += self._generate_regrowth()
        if self._random.random() < 0.25:
            document["steps"] += self._generate_cut()
        if self._random.random() < 0.3:
            document["steps"] += self._generate_partial_failure()
        if self._random.random() < 0.15:
            document["steps"] += self._generate_slow_disk()
        return document

    def _generate_slow_disk(self) -> list[Table]:
        """The fault outlasts its detection, and ends before, during or after the switchover."""
        fault = {
            "kind": "slow_disk",
            "target": self._random.choice(("primary", "primary", "acker")),
            "latency": self._random.choice(("200ms", "500ms")),
        }
        duration = format_seconds(self._random.uniform(12.0, 25.0))
        step = {"fault": fault, "duration": duration, "is_optional": True}
        return [self._wait_for("stable"), step, {"wait": "healed"}]

    def _generate_partial_failure(self) -> list[Table]:
        """A host falls silent or two zones lose each other, for longer than any failure detection."""
        zone, peer_zone = self._random.sample(ZONES, 2)
        fault = self._random.choice(
            (
                {"kind": "lose_host", "target": self._random.choice(("primary", "acker", "ackers"))},
                {"kind": "partition", "target": f"zone:{zone}", "peers": f"zone:{peer_zone}"},
            )
        )
        action, events = self._draw_action()
        steps = [self._wait_for("stable"), action]
        if self._store == "etcd":
            latency = self._random.choice(("500ms", "3s"))
            steps.append({"fault": {"kind": "slow_store", "latency": latency}, "duration": "25s"})
        duration = format_seconds(self._random.uniform(5.0, 25.0))
        steps += [self._schedule_fault(fault, events) | {"duration": duration}, {"wait": "healed"}]
        return steps + plan_uncordon(steps)

    def _generate_cut(self) -> list[Table]:
        """An isolated primary under load has a tail, unlike most that the other rounds depose."""
        return [
            {"resize": {"replicas": 2, "ack_count": 1, "ack_floor": 1}} | self._wait_for("ready"),
            self._wait_for("writes"),
            {"fault": {"kind": "crash_during_cut", "step": self._random.choice(get_args(CutStep))}},
            {"fault": {"kind": "partition", "target": "primary"}, "duration": "6s", "wait": "healed"},
            self._wait_for("ready"),
        ]

    def _generate_regrowth(self) -> list[Table]:
        """The cluster shrinks, a retained copy is damaged, and a fault interrupts the regrowth."""
        choose, ready = self._random.choice, self._wait_for("ready")
        grow = {"resize": {"replicas": 4, "ack_count": 2, "ack_floor": 1}}
        shrink = {"resize": {"replicas": 2, "ack_count": 1, "ack_floor": 1}}
        damage = choose(("wipe", "restore_disk", "corrupt_disk", "foreign_disk"))
        snapshot = {"fault": {"kind": "snapshot_disk", "target": "replicas"}, **self._wait_for("stable")}
        return [
            grow | ready,
            *([snapshot] if damage == "restore_disk" else []),
            shrink | ready,
            {"fault": {"kind": damage, "target": "retained_instance"}, "is_optional": True},
            grow,
            self._schedule_fault(self._draw_fault(may_restart=True), REUSE_EVENTS),
            {"wait": "healed"},
        ]

    def _draw_counts(self) -> Table:
        replicas = self._random.choice((1, 2, *range(2, MAX_REPLICAS[self._engine] + 1)))
        ack_count = self._random.randint(1, min(replicas, MAX_ACK_COUNTS[self._engine]))
        return {"replicas": replicas, "ack_count": ack_count, "ack_floor": self._random.randint(1, ack_count)}

    def _generate_round(self) -> list[Table]:
        kind = self._random.choices(("crash", "data_loss", "split", "store_restore"), weights=(10, 5, 4, 1))[
            0
        ]
        if kind == "split":
            return self._generate_split()
        if kind == "store_restore":
            return self._generate_store_restore()
        action, events = self._draw_action()
        steps = [action]
        faults = [
            self._draw_fault(may_restart=kind == "crash") for _ in range(self._random.choice((1, 2, 2, 3, 3)))
        ]
        if kind == "data_loss":
            preparation, fault = self._draw_data_loss()
            steps = [self._wait_for("stable"), *preparation, action]
            faults = [fault, *faults[1:]]
        for fault in faults:
            steps.append(self._schedule_fault(fault, events))
            events = FAILOVER_EVENTS if causes_failover(fault) else ()
        if self._random.random() < 0.2:
            steps.insert(len(steps) - self._random.randint(0, 1), self._draw_action()[0])
        steps.append({"wait": "healed"})
        steps += plan_uncordon(steps)
        if kind == "data_loss":
            # The controller needs `host_timeout` to notice a silent loss.
            steps.append({"delay": "3s", **self._wait_for("stable")})
        return steps

    def _add_cut_crash(self, steps: list[Table]) -> list[Table]:
        """In half of the rounds that depose a primary, its agent crashes at one step of the cut."""
        indexes = [
            index for index, step in enumerate(steps) if "fault" in step and causes_failover(step["fault"])
        ]
        if not indexes or self._random.random() < 0.5:
            return steps
        fault = {"kind": "crash_during_cut", "step": self._random.choice(get_args(CutStep))}
        return [*steps[: indexes[0]], {"fault": fault, "duration": "12s"}, *steps[indexes[0] :]]

    def _add_job(self, steps: list[Table]) -> list[Table]:
        """In half of the rounds, a job starts immediately before the first action."""
        choose = self._random.choice
        sizes = ("1MiB", "8MiB") if self._engine == "sim" else ("8MiB", "64MiB")
        jobs: list[Table] = [
            {"kind": "batch_transaction", "size": choose(sizes)},
            {"kind": "schema_change", "duration": choose(("1s", "8s"))},
            {"kind": "backup"},
            {"kind": "checksum"},
        ]
        if self._random.random() < 0.5:
            return steps
        index = next(index for index, step in enumerate(steps) if step.keys() & {"resize", "command"})
        return [*steps[:index], {"job": choose(jobs), "timeout": "60s", "is_optional": True}, *steps[index:]]

    def _generate_split(self) -> list[Table]:
        """Some hosts fall behind the primary. Then the controllers reach only those, and the primary fails.

        Independent faults rarely leave the latest writes on unreachable replicas alone.
        """
        lagging_hosts = self._random.sample(HOSTS, self._random.randint(3, 5))
        other_hosts = [host for host in HOSTS if host not in lagging_hosts]
        duration = self._random.uniform(5.0, 9.0)
        lag = {
            "kind": "delay",
            "target": "primary",
            "peers": lagging_hosts,
            "direction": "outbound",
            "latency": "1s",
        }
        split = {"kind": "partition", "target": ["primary", *other_hosts]}
        crash = {"kind": self._random.choice(("kill", "power_loss", "destroy")), "target": "host:primary"}
        faults = [
            (lag, 0.0),
            (split, self._random.uniform(0.1, 1.5)),
            (crash, self._random.uniform(0.1, 3.0)),
        ]
        steps = [self._wait_for("stable"), self._draw_action()[0]]
        steps += [
            {
                "delay": format_seconds(delay),
                "fault": fault,
                "duration": format_seconds(duration),
                "is_optional": True,
            }
            for fault, delay in faults[: self._random.choice((2, 3, 3))]
        ]
        return [
            *steps,
            {"wait": "healed"},
            *plan_uncordon(steps),
            {"delay": "3s", **self._wait_for("stable")},
        ]

    def _generate_store_restore(self) -> list[Table]:
        """The spec stays the same, because the restore would undo a change without telling the checker."""
        command = self._random.choice((["switchover", CLUSTER], ["replace", CLUSTER, "{replica}"]))
        return [
            self._wait_for("ready"),
            {"fault": {"kind": "back_up_store"}},
            {"command": command, "is_optional": True, **self._wait_for("ready")},
            {"fault": {"kind": "restore_store"}, "duration": "3s", "wait": "healed"},
            self._wait_for("ready"),
            {"fault": {"kind": "lose_store"}, "duration": "3s", "wait": "healed"},
            self._wait_for("ready"),
        ]

    def _wait_for(self, condition: str) -> Table:
        return {"wait": condition, "timeout": RECOVERY_TIMEOUTS[self._engine]}

    def _draw_action(self) -> tuple[Table, tuple[str, ...]]:
        """Return a step, and events that it is likely to cause."""
        kind = self._random.choices(
            ("resize", "replace", "drain", "switchover", "failover"), weights=(12, 5, 1, 3, 1)
        )[0]
        if kind == "failover":
            return {"command": ["failover", CLUSTER], "is_optional": True}, FAILOVER_EVENTS
        if kind == "drain":
            return {"command": ["drain", "{agent:instance}"], "is_optional": True}, GROWTH_EVENTS
        if kind == "switchover":
            return {"command": ["switchover", CLUSTER], "is_optional": True}, SWITCHOVER_EVENTS
        if kind == "replace":
            target = self._random.choice(("primary", "acker"))
            events = GROWTH_EVENTS + REMOVAL_EVENTS + (SWITCHOVER_EVENTS if target == "primary" else ())
            return {"command": ["replace", CLUSTER, f"{{{target}}}"], "is_optional": True}, events
        previous, self._counts = self._counts, self._draw_counts()
        events = GROWTH_EVENTS if self._counts["replicas"] > previous["replicas"] else ()
        events += REMOVAL_EVENTS if self._counts["replicas"] < previous["replicas"] else ()
        events += ("raise_ack_count",) if self._counts["ack_count"] > previous["ack_count"] else ()
        events += ("lower_ack_count",) if self._counts["ack_count"] < previous["ack_count"] else ()
        return {"resize": self._counts}, events

    def _schedule_fault(self, fault: Table, events: tuple[str, ...]) -> Table:
        duration = self._random.choice((0.05, 0.5, 2.0, 4.0, 7.0)) * self._random.uniform(0.5, 1.2)
        step: Table = {"fault": fault, "duration": format_seconds(duration), "is_optional": True}
        if events and self._random.random() < 0.7:
            timeout = "5s" if events == FAILOVER_EVENTS else EVENT_TIMEOUTS[self._engine]
            return {"on_event": self._random.choice(events), "timeout": timeout, **step}
        return {"delay": format_seconds(self._random.expovariate(1.5)), **step}

    def _draw_data_loss(self) -> tuple[list[Table], Table]:
        """Return the steps that prepare the fault, and the fault."""
        target = self._random.choice(("primary", "primary", "acker", "replica"))
        kind = self._random.choice(("wipe", "destroy", "restore_disk"))
        if kind != "restore_disk":
            return [], {"kind": kind, "target": target}
        snapshot = {"kind": "snapshot_disk", "target": self._random.choice((target, f"host:{target}"))}
        return [{"fault": snapshot, "is_optional": True}, {"delay": "1s", **self._wait_for("stable")}], {
            "kind": kind
        }

    def _draw_fault(self, *, may_restart: bool) -> Table:
        choose = self._random.choice
        instance = choose(INSTANCE_TARGETS)
        controller = choose(("owner", "controllers"))
        target = choose((instance, instance, instance, "ackers", controller))
        link = {
            "target": target,
            "peers": choose(((), (), "instances", "primary" if target == controller else "controllers")),
        }
        directed_link = {**link, "direction": choose(("both", "both", "outbound", "inbound"))}
        faults: list[Table] = [
            {"kind": "partition", **directed_link},
            {"kind": "partition", "target": choose(("primary", instance))},
            {"kind": "delay", **directed_link, "latency": choose(("20ms", "300ms", "1500ms"))},
            {"kind": "limit_bandwidth", **directed_link, "bandwidth": choose(("10kB/s", "200kB/s"))},
            {"kind": choose(("hold", "half_open", "reset")), **link},
            {"kind": "pause", "target": choose((instance, f"agent:{instance}", f"host:{instance}"))},
            {"kind": choose(("kill", "pause", "terminate")), "target": controller},
            {"kind": choose(("kill", "terminate")), "target": f"agent:{instance}"},
            {"kind": "stall_applier", "target": choose(("acker", "ackers"))},
            {"kind": "hold_read_lock", "target": choose(("acker", "ackers"))},
            {
                "kind": "clock_skew",
                "target": choose((controller, "agents")),
                "offset": choose(("-1h", "-5s", "1h")),
            },
            choose(({"kind": "store_down"}, {"kind": "fail_provisioning"})),
        ]
        if self._store == "etcd":
            faults.append({"kind": choose(("kill", "pause")), "target": "store"})
        if may_restart:
            faults += [
                {"kind": "kill", "target": "primary"},
                {"kind": "kill", "target": choose((instance, f"host:{instance}"))},
                {"kind": "power_loss", "target": choose((instance, f"host:{instance}"))},
                {"kind": "power_loss", "target": choose(("host:primary", "ackers", "host:instances"))},
                {"kind": "limit_disk", "target": instance, "capacity": choose(("1MB", "160MB"))},
                {"kind": "stall_disk", "target": instance},
                {"kind": "full_disk", "target": choose((instance, instance, f"host:{instance}"))},
            ]
        return choose(faults)
