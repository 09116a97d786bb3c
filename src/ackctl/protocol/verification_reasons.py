"""Why a cluster waits for a comparison of rows, or for a decision about its result."""

from ackctl.protocol.reasons import Reason


class AwaitingVerification(Reason, frozen=True):
    message_template = "the {operation} of {instance} waits until the rows of {replicas} are verified"
    operation: str
    instance: str
    replicas: tuple[str, ...]


class VerifyingSuspectTables(Reason, frozen=True):
    message_template = "{tables} may differ on {replicas}, and a comparison of their rows is pending"
    tables: str
    replicas: tuple[str, ...]


class PrimaryUnproved(Reason, frozen=True):
    message_template = (
        "{instance} takes no clients until its rows equal a replica's, because one of its volumes may have "
        "been rolled back in its crash"
    )
    action_template = (
        "wait for the comparison; if no volume was restored, run `ackctl verify {cluster} --skip`; "
        "if its rows are the wrong ones, run `ackctl failover {cluster} --accept-data-loss`"
    )
    cluster: str
    instance: str


class VerificationFailed(Reason, frozen=True):
    message_template = "rows cannot be verified: {error}"
    action_template = (
        "correct the cause and run `ackctl verify {cluster}`, "
        "or continue without a comparison with `ackctl verify {cluster} --skip`"
    )
    cluster: str
    error: str


class ReplicaDiverged(Reason, frozen=True):
    message_template = "{instance} has diverged and is being replaced: {detail}"
    instance: str
    detail: str


class CopiesDiffer(Reason, frozen=True):
    message_template = "{instance} has diverged, and no other copy shows that the primary is right: {detail}"
    action_template = (
        "compare both copies; correct any wrong row on the primary and run `ackctl verify {cluster}`, "
        "or keep the primary's rows with `ackctl replace {cluster} {instance}`"
    )
    cluster: str
    instance: str
    detail: str


class AwaitingTableScan(Reason, frozen=True):
    message_template = "{instance} is scanning its tables for generated values that depend on the session"
    instance: str


class ValuesUnconfirmed(Reason, frozen=True):
    message_template = (
        "the generated values of {tables} can differ from those that the former primary {instance} "
        "acknowledged, and that copy has not been found equal"
    )
    action_template = (
        "let it rejoin and run `ackctl verify {cluster}`, or recover the values from that copy, and then "
        "keep the primary's with `ackctl replace {cluster} {instance}`"
    )
    cluster: str
    instance: str
    tables: str
