"""Grow and shrink a MySQL cluster on separate machines under the recorded load, while you cut their power.

python -m tests.independent.hosts_campaign CLIENT_SETTINGS SECONDS HOST:PORT ...

`benchmarks.start_host` starts the machines. Cut the power of one at a time, and start it again within a
minute. INDEPENDENT_CLUSTER names the cluster, so several runs can share the machines.

RELOAD would exempt the load from drains. In each `bootstrap.sql`, grant it to an account `purger` instead,
with the same password, BINLOG_ADMIN, REPLICATION CLIENT, and SELECT on the database.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import pickle
import tempfile
import time
from operator import methodcaller
from pathlib import Path

from tests.independent.clients import SESSION_ERRORS, MysqlSession
from tests.independent.experiment import Experiment
from tests.independent.feature_run import FeatureRun
from tests.independent.fleet import CLUSTER, Fleet
from tests.independent.production_load import ProductionLoad

PURGE_ACCOUNT = {"user": "purger"}
QUERY_TIMEOUT = 20
FILLER_SIZE = 60 * 2**20
BACKLOG_COMMIT_COUNT = 4000
SETTINGS = """
max_clone_rate = "2MiB/s"
removal_retention = "1h"
replace_after = "90s"
mysql.options.innodb_buffer_pool_size = "128M"
mysql.options.innodb_redo_log_capacity = "64M"
"""


class ExpiringSession(MysqlSession):
    """A machine that loses power closes no connection."""

    async def query(self, statement: str, parameters=None):
        return await asyncio.wait_for(super().query(statement, parameters), QUERY_TIMEOUT)


class HeavyLoad(ProductionLoad):
    write_interval = 0.005
    writers_per_instance = 10


class HostsExperiment(Experiment):
    def create_session(self, address: str) -> MysqlSession:
        return ExpiringSession(address, self.fleet.get_mysql_account())


def apply_spec(experiment: Experiment, agents: list[str], settings: str) -> None:
    hosts = "".join(f'[hosts.db-{index}]\naddress = "{agent}"\n' for index, agent in enumerate(agents, 1))
    spec = "".join(f"{key} = {value}\n" for key, value in experiment.history.declared_spec.items())
    experiment.fleet.fleet_file.write_text(
        f'[limits]\nclones_per_host = 4\n{hosts}[clusters.{CLUSTER}]\nengine = "mysql"\n{spec}{settings}'
    )
    experiment.fleet.run_command("apply", str(experiment.fleet.fleet_file))
    # A new store creates no cluster without this confirmation. It changes no existing cluster.
    experiment.fleet.run_command("adopt", CLUSTER, "--create", "--wait")


def purge_logs(run: FeatureRun) -> None:
    """Retained copies whose backlog is purged become bases."""
    account = run.fleet.get_mysql_account() | PURGE_ACCOUNT

    async def purge_log(address: str) -> None:
        session = ExpiringSession(address, account)
        try:
            await session.connect()
            await session.query("FLUSH LOCAL BINARY LOGS")
            await asyncio.sleep(2)
            *_, (last_file, *_) = await session.query("SHOW BINARY LOGS")
            await session.query("PURGE BINARY LOGS TO %s", [last_file])
        finally:
            await session.close()

    for instance in run.list_instances().values():
        with contextlib.suppress(*SESSION_ERRORS, ValueError):
            asyncio.run(purge_log(instance["address"]))


def run_round(run: FeatureRun, round_index: int) -> None:
    experiment, start = run.experiment, time.time()
    if round_index % 3 == 0:
        run.fleet.run_command("switchover", CLUSTER)  # Later rounds then depend on another copy.
    experiment.resize(replicas=2, ack_count=run.random.choice([1, 2]))
    run.recover()
    if run.random.random() < 0.7:
        purge_logs(run)
    else:
        experiment.wait_for_commits(BACKLOG_COMMIT_COUNT)
    experiment.resize(replicas=4, ack_count=2)
    run.recover()
    run.count("growth")
    run.counts["clones"] += len(run.list_events("start_clone", start))
    run.audit_copies(*run.list_instances())
    run.compare_checksums()
    experiment.record_events()


def describe_role(instance: dict, instances: list[dict]) -> str:
    for clone in (other["clone"] for other in instances if other["clone"] and other["clone"]["copied_bytes"]):
        kind = "delta" if clone["has_basis"] else "clone"
        if instance["name"] == clone["donor"]:
            return f"{kind} donor"
        if instance["name"] in clone["chain"]:
            return f"{kind} {'recipient' if instance['name'] == clone['chain'][-1] else 'relay'}"
        if instance["role"] == "primary":
            return f"{kind} primary"
    return f"{instance['state']} {instance['role']}"


def count_lost_roles(run: FeatureRun) -> None:
    """Count what each instance did when its machine became unreachable."""
    for previous, current in itertools.pairwise(run.history.statuses):
        lost_names = {instance["name"] for instance in current["instances"] if not instance["address"]}
        for instance in previous["instances"]:
            if instance["address"] and instance["name"] in lost_names:
                run.counts[f"lost {describe_role(instance, previous['instances'])}"] += 1


def run_campaign(config_file: Path, duration: float, agents: list[str], seed: int, settings: str) -> None:
    directory = Path(tempfile.mkdtemp(prefix=f"{CLUSTER}-"))
    fleet = Fleet(directory)
    fleet.config_file = config_file
    experiment = HostsExperiment(fleet, "mysql", seed, HeavyLoad)
    run, history = FeatureRun(experiment, seed), experiment.history
    run.recovery_timeout += duration  # The faults continue during each wait.
    history.declared_spec = {"replicas": 4, "ack_count": 2, "ack_floor": 1}
    history.floors.append((0, 1))
    apply_spec(experiment, agents, SETTINGS.replace("2MiB/s", "100MiB/s") + settings)
    primary, _ = experiment.get_members()
    experiment.call_instance(primary, methodcaller("create_table"))
    experiment.call_instance(primary, methodcaller("insert_filler", FILLER_SIZE))
    apply_spec(experiment, agents, SETTINGS + settings)
    with experiment.watch_status():
        experiment.load.start()
        try:
            run.log("the load has started")
            deadline, round_index = time.monotonic() + duration, 0
            while time.monotonic() < deadline:
                run_round(run, round_index := round_index + 1)
            run.compare_checksums()
            history.crashes += [
                (event["time"], event["message"].partition(":")[0]) for event in run.list_events("restart", 0)
            ]
            experiment.verify()
        except BaseException:
            experiment.print_diagnostics()
            (directory / "history.pickle").write_bytes(pickle.dumps(history))
            raise
        finally:
            experiment.load.stop()
            count_lost_roles(run)
            print("summary", json.dumps(run.summarize()))
    print("passed")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_file", type=Path, metavar="CLIENT_SETTINGS")
    parser.add_argument("duration", type=float, metavar="SECONDS")
    parser.add_argument("agents", nargs="+", metavar="HOST:PORT")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--settings", default="", help="more lines for the cluster's table")
    run_campaign(**vars(parser.parse_args()))
