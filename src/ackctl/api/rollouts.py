"""The options and the status of rollouts in the HTTP API."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

MAX_IMMEDIATE_CLUSTERS = 10
"""With empty `RolloutOptions`, a change of more clusters becomes a rollout, unless it only adds capacity."""

RolloutCommand = Literal["resize", "apply", "drain", "rebalance"]
RolloutPhase = Literal["scheduled", "changing", "holding", "reverting", "completed", "cancelled"]
RolloutStateName = Literal[RolloutPhase, "paused", "halted"]
EntryState = Literal["pending", "changing", "done", "ignored", "skipped"]
Timestamp = Annotated[float, Meta(ge=0, le=2**33)]


class RolloutOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Without any field, the controller decides whether the change needs a rollout."""

    canary_count: Annotated[
        Annotated[int, Meta(ge=0, le=20_000)] | None,
        Meta(description="The default is 1, or the length of `canary_clusters`."),
    ] = None
    canary_clusters: Annotated[
        Annotated[tuple[Annotated[str, Meta(max_length=253)], ...], Meta(max_length=100)],
        Meta(description="These change first. The other clusters follow in the order of their names."),
    ] = ()
    canary_duration: Annotated[
        Annotated[float, Meta(ge=0, le=30 * 86400)] | None,
        Meta(description="How long the changed canaries must stay healthy before other clusters start."),
    ] = None
    max_concurrent: Annotated[int, Meta(ge=1, le=20_000)] | None = None
    max_latency: Annotated[
        Annotated[float, Meta(gt=0, le=3600)] | None,
        Meta(description="The bound on a changed cluster's `commit_latency`."),
    ] = None
    ready_by: Timestamp | None = None
    revert_at: Timestamp | None = None
    ready_after: Annotated[
        Timestamp | None, Meta(description="Instead of `ready_by`: seconds from the request's first attempt.")
    ] = None
    revert_after: Annotated[Timestamp | None, Meta(description="Likewise, instead of `revert_at`.")] = None

    @property
    def has_schedule(self) -> bool:
        return {self.ready_by, self.revert_at, self.ready_after, self.revert_after} != {None}


class RolloutClusterStatus(Struct, frozen=True, kw_only=True):
    name: str
    state: EntryState
    skip_cause: str | None = None


class RolloutStatus(Struct, frozen=True, kw_only=True):
    name: str
    description: str
    actor: str
    created_at: float
    state: RolloutStateName
    phase: Annotated[
        RolloutPhase, Meta(description="Differs from `state` while the rollout is paused or halted.")
    ]
    reason: str
    next_action: str | None = None
    halt_code: str | None = None
    halt_cluster: str | None = None
    cluster_counts: dict[EntryState, int] = {}
    canary_count: int
    canary_duration: float
    max_concurrent: int
    start_at: float
    estimated_finish_at: Annotated[
        float | None,
        Meta(
            description="Of the change, or of the revert once it has begun. It assumes that a stopped "
            "rollout resumes before the next estimate, which follows within 5 minutes."
        ),
    ] = None
    ready_by: float | None = None
    ready_at: Annotated[float | None, Meta(description="When the last cluster finished the change.")] = None
    revert_at: Annotated[float | None, Meta(description="None once the rollout is cancelled.")] = None
    is_reverted: Annotated[bool, Meta(description="The rollout has completed by undoing its change.")] = False
    deadline_problem: Annotated[
        str | None, Meta(description="Set while `ready_by` is slipping, and after it was missed.")
    ] = None
    clusters: Annotated[
        tuple[RolloutClusterStatus, ...],
        Meta(
            description="In the order of their starts. Empty in the responses of the status and fleet routes."
        ),
    ] = ()


class RolloutsResponse(Struct, frozen=True, kw_only=True):
    rollouts: tuple[RolloutStatus, ...]
