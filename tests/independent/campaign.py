"""A seeded run of every scenario of `features.py` on one cluster, most of them with random faults.

python -m tests.independent.campaign ENGINE SEED OUTPUT_DIRECTORY [SCENARIO ...]
"""

import argparse
import json
import pickle
from collections import Counter
from pathlib import Path

from tests.independent import features
from tests.independent.feature_run import FeatureRun, start_feature_run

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
}
FAULT_FREE_SHARE = 0.2


def summarize_run(run: FeatureRun) -> dict[str, int]:
    history = run.history
    outcomes = Counter(f"{write.outcome} writes" for write in history.writes)
    return {
        **run.counts,
        **outcomes,
        "transfers": sum(
            write.outcome == "acknowledged" for write in history.writes if write.account_versions
        ),
        "reads": len(history.reads),
        "reads from a primary": sum(read.is_from_primary for read in history.reads),
        "snapshots": len(history.snapshots),
    }


def run_campaign(engine: str, seed: int, output_directory: Path, names: list[str]) -> None:
    """A failed run keeps its fleet's logs and its history in `output_directory`."""
    output_directory.mkdir(parents=True)
    run, ack_count = None, 1 + seed % 2
    try:
        with start_feature_run(
            output_directory,
            engine,
            seed=seed,
            replicas=3,
            ack_count=ack_count,
            ack_floor=2 if seed % 4 == 3 else 1,
            controller_count=2,
        ) as run:
            # The chain is first, because a later growth would reuse retained copies.
            for name in names or ["chain", *run.random.sample(list(SCENARIOS)[1:], len(SCENARIOS) - 1)]:
                run.has_random_faults = run.random.random() >= FAULT_FREE_SHARE
                run.log(f"scenario {name}, has_random_faults={run.has_random_faults}")
                SCENARIOS[name](run)
                run.experiment.record_events()
    except BaseException:
        if run:
            (output_directory / "history.pickle").write_bytes(pickle.dumps(run.history))
        raise
    finally:
        if run:
            print("summary", json.dumps(summarize_run(run)))
    print("passed")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=["sim", "mysql"])
    parser.add_argument("seed", type=int)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    run_campaign(**vars(parser.parse_args()))
