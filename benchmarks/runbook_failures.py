"""Three ways in which the runbook breaks a promise. Each starts from 2 replicas at K=1."""

from ackctl.lab.waiting import wait_until
from ackctl.sim.faults import set_faults
from benchmarks.deployment import CLUSTER
from benchmarks.runbook import Runbook

REMOVAL_GAP = 0.05
"""Between the check of a replica's position and its removal."""


def raise_ack_count_first(runbook: Runbook) -> None:
    """With K=3 and 2 replicas, every commit blocks until the first clone has caught up."""
    with runbook.measure_phase("grow to 3, K=3"):
        runbook.resize_cluster(replicas=3, ack_count=3)


def remove_only_acker(runbook: Runbook) -> None:
    """The other replica falls behind after the check. The primary is destroyed after the removal."""
    primary, _, survivor = runbook.servers

    def commit_without_survivor() -> None:
        set_faults(survivor.context.runtime_directory, stall_receiver=True)
        write_count = max(10, int(runbook.parameters.write_rate * REMOVAL_GAP))
        position = runbook.run(primary.read_status()).held_set
        committed = primary.wait_for_status(lambda status: len(status.applied_set - position) >= write_count)
        runbook.run(committed)

    with runbook.measure_phase("remove a replica"):
        runbook.declare_spec(replicas=1, ack_count=1)
        runbook.remove_replica(after_check=commit_without_survivor)
        runbook.checker.record_fault(CLUSTER, primary.name, destroys_data=True)
        runbook.run(runbook.servers.pop(0).delete_instance())
        runbook.run(survivor.set_source(None, acking=False))
        set_faults(survivor.context.runtime_directory, stall_receiver=False)
        runbook.add_replica()
        runbook.promote_server(survivor, ack_count=1)
        runbook.load.wait_for_successes(CLUSTER, 10)


def fall_back_to_async(runbook: Runbook) -> None:
    """No ack arrives for longer than the default ack timeout, and the primary stops waiting for acks."""
    primary, *replicas = runbook.servers
    with runbook.measure_phase("lose all acks"):
        runbook.checker.record_fault(CLUSTER)
        for replica in replicas:
            set_faults(replica.context.runtime_directory, stall_receiver=True)
        wait_until(lambda: runbook.run(primary.read_status()).fallback_count, "the fallback to async")
        runbook.load.wait_for_successes(CLUSTER, 10)
        for replica in replicas:
            set_faults(replica.context.runtime_directory, stall_receiver=False)
            runbook.run(replica.wait_for_position(primary))
