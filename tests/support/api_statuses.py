"""API responses for the tests of what displays them."""

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutStatus
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec

CLONE = api.CloneStatus(
    donor="payments-2",
    attempt=1,
    copied_bytes=500 * 10**9,
    total_bytes=2 * 10**12,
    rate=2e8,
    link_bytes=70 * 10**9,
    link_rate=3e7,
    has_basis=True,
    remaining_seconds=7500,
    limited_by=api.LimitStatus(kind="disk", value=1e8, host="db-4", description="the disk of db-4"),
)
ROLLOUT = RolloutStatus(
    name="resize-1a2b3c4d",
    description="resize replicas 2->4",
    actor="alice",
    created_at=1.8e9,
    state="halted",
    phase="changing",
    reason="payments is blocked",
    cluster_counts={"pending": 399, "changing": 1},
    canary_count=1,
    canary_duration=30,
    max_concurrent=40,
    start_at=1.8e9,
)
FLEET = api.FleetResponse(
    hosts=(
        api.HostStatus(
            name="db-1",
            address="db-1:7400",
            zone="a",
            slots=4,
            used_slots=1,
            clone_count=1,
            is_cordoned=False,
            is_draining=False,
            is_reachable=True,
            instances=("payments-1",),
            clusters=("payments",),
            disk=api.HostDiskStatus(
                capacity=8 * 10**12,
                free_size=5 * 10**12,
                data_size=2 * 10**12,
                data_growth_rate=10**5,
                log_size=10**12,
                log_write_rate=6 * 10**6,
                retained_size=0,
                deleting_size=0,
                reserved_size=10**11,
                is_low=False,
            ),
        ),
    ),
    controllers=(api.ControllerStatus(name="first", address="127.0.0.1:7300", cluster_count=1),),
    limits=FleetLimits(),
    clone_count=1,
    queued_clone_count=0,
    rollouts=(ROLLOUT,),
    is_store_available=True,
)


def create_status(name: str = "payments", state: str = "ready", **fields: object) -> api.ClusterStatus:
    """Return a cluster with two acking replicas, and in the state `resizing` a third that is cloned."""

    def create_instance(number: int, **instance_fields: object) -> api.InstanceStatus:
        defaults = {
            "role": "replica",
            "state": "serving",
            "acking": False,
            "zone": "a",
            "address": "db:20000",
        }
        return api.InstanceStatus(name=f"{name}-{number}", host=f"db-{number}", **defaults | instance_fields)

    instances = [create_instance(1, role="primary")]
    instances += [create_instance(number, acking=True, lag_seconds=0.012) for number in (2, 3)]
    if state == "resizing":
        instances.append(create_instance(4, state="cloning", clone=CLONE))
    defaults = {
        "reason": f"reason of {name}",
        "generation": 1,
        "spec": ClusterSpec(engine="sim", replicas=len(instances) - 1, ack_count=1, ack_floor=1),
        "primary": f"{name}-1",
        "ack_count": 1,
        "connected_acker_count": 2,
        "working_acker_count": 2,
        "writes": "accepted",
        "commit_rate": 200.0,
        "is_gate_open": True,
        "commit_latency": 0.0015,
        "instances": tuple(instances),
    }
    return api.ClusterStatus(name=name, state=state, **defaults | fields)
