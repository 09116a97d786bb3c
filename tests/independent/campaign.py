"""A seeded run of every scenario on one cluster, most of them with random faults.

The cluster archives its log throughout, and the run ends with a restore.

python -m tests.independent.campaign ENGINE SEED OUTPUT_DIRECTORY [SCENARIO ...]
"""

import argparse
import json
import pickle
from operator import methodcaller
from pathlib import Path

from tests.independent import (
    backup_features,
    copy_features,
    degradation_features,
    failover_features,
    features,
    guard_features,
    privileged_features,
    security_features,
    zone_features,
)
from tests.independent.bucket import start_bucket
from tests.independent.feature_run import start_feature_run

SCENARIOS = {
    "chain": features.grow_through_failing_chain,
    "regrowth": features.regrow_from_retained_copy,
    "rejoin": features.rejoin_deposed_primary,
    "catch_up": features.lose_power_during_catch_up,
    "switchover": features.switch_over,
    "lease": features.isolate_primary,
    "replica_lease": features.isolate_replica,
    "agentless": features.depose_primary_without_agent,
    "store": features.recover_from_lost_store,
    "restart": features.restart_cluster,
    "deletion": features.cancel_deletion,
    "basis": copy_features.clone_against_basis,
    "batches": copy_features.interrupt_batches,
    "log_volume": copy_features.fail_log_volume,
    "sigterm": failover_features.terminate_isolated_primary,
    "no_replicas": failover_features.separate_primary_from_replicas,
    "falling_count": failover_features.lose_primary_while_ack_count_falls,
    "successor": failover_features.wipe_successor,
    "rotation": security_features.rotate_during_growth,
    "backup": backup_features.interrupt_backup,
    "archive": backup_features.fail_primary_during_bucket_outage,
    "lost_object": backup_features.lose_stored_object,
    "seed": backup_features.seed_clone,
    "silent_host": zone_features.lose_host_during_growth,
    "zone": zone_features.lose_zone,
    "host_class": zone_features.refresh_hardware,
    "slow_disk": degradation_features.slow_down_primary_disk,
    "flow_control": degradation_features.lose_primary_under_flow_control,
    "verify": degradation_features.verify_changed_copy,
}
# They run last, because XA changes every later switchover and rejoin of a cluster.
MYSQL_SCENARIOS = {
    "definer": privileged_features.change_primary_under_definer_and_root,
    "privileged": privileged_features.resize_and_fail_under_all_workloads,
    "guard": guard_features.fail_guards,
}
ALL_SCENARIOS = SCENARIOS | MYSQL_SCENARIOS
FILLER_SIZE = 12 * 2**20
FAULT_FREE_SHARE = 0.2


def run_campaign(engine: str, seed: int, output_directory: Path, names: list[str]) -> None:
    """A failed run keeps its fleet's logs and its history in `output_directory`."""
    output_directory.mkdir(parents=True)
    run, ack_count = None, 1 + seed % 2
    is_mysql = engine == "mysql"
    try:
        with (
            start_bucket(output_directory / "bucket") as bucket,
            start_feature_run(
                output_directory,
                engine,
                seed=seed,
                replicas=3,
                ack_count=ack_count,
                ack_floor=2 if seed % 4 == 3 else 1,
                controller_count=2,
                is_encrypted=is_mysql and seed % 3 != 0,
                has_log_volumes=is_mysql and seed % 3 != 1,
                has_privileged_load=is_mysql,
            ) as run,
        ):
            if is_mysql:
                primary, _ = run.experiment.get_members()
                run.experiment.call_instance(primary, methodcaller("insert_filler", FILLER_SIZE))
            backup_features.enable_backups(run, bucket)
            # The chain is first, because a later growth would reuse retained copies.
            names = names or [
                "chain",
                *run.random.sample(list(SCENARIOS)[1:], len(SCENARIOS) - 1),
                *(MYSQL_SCENARIOS if is_mysql else ()),
            ]
            for name in names:
                if (name in ("batches", "flow_control") and not is_mysql) or (
                    name == "log_volume" and not run.log_volumes
                ):
                    continue
                run.has_random_faults = run.random.random() >= FAULT_FREE_SHARE
                run.log(f"scenario {name}, has_random_faults={run.has_random_faults}")
                ALL_SCENARIOS[name](run)
                run.experiment.record_events()
                if run.is_encrypted:
                    assert not (paths := security_features.list_clear_text_files(run)), (
                        f"clear text in {paths}"
                    )
            run.has_random_faults = False
            run.log("final restore and verification")
            backup_features.restore_cluster(run, "newest")
            degradation_features.verify_equal_copies(run)
            run.compare_checksums()
            for path in run.fleet.directory.glob("nodes/*/output.log"):
                assert "Traceback" not in path.read_text(), f"{path} has a traceback"
    except BaseException:
        if run:
            (output_directory / "history.pickle").write_bytes(pickle.dumps(run.history))
        raise
    finally:
        if run:
            print("summary", json.dumps(run.summarize()))
    print("passed")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=["sim", "mysql"])
    parser.add_argument("seed", type=int)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(ALL_SCENARIOS))
    run_campaign(**vars(parser.parse_args()))
