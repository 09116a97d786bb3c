"""Seeded random schedules. A seed determines the cluster, the faults, the commands and every interleaving."""

import random
from collections.abc import Callable

from msgspec.structs import replace

from ackctl.config.spec import MAX_REPLICA_COUNT
from ackctl.lab.model import (
    commands,
    controller,
    database,
    disk,
    faults,
    liveness,
    relay_log,
    restore,
    rows,
    state,
)
from ackctl.lab.model.execution import Execution, TracedExecution, list_system_actions
from ackctl.lab.model.state import Action
from ackctl.protocol.commands import declare_spec
from ackctl.protocol.disk import DiskPressure
from ackctl.protocol.log.purge import LogHold
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord

REPLICA_COUNT_WEIGHTS = (12, 36, 28, 12, 5, 3, 2, 2)
"""For 1 to 8 replicas. A few faults reach the limits of a small cluster's quorum more often."""
RESTORE_REPLICA_COUNT_WEIGHTS = (50, 40, 10, 0, 0, 0, 0, 0)
FIRST_FULL_SIZE_SEED = 10**9
"""Schedules from this seed on have the durations in `model.durations`."""
FOREIGN_GTID_SEEDS = range(9 * 10**8, FIRST_FULL_SIZE_SEED)
"""In these schedules, half of the clients' writes have the GTID of another server."""
LIFECYCLE_SEEDS = range(8 * 10**8, FOREIGN_GTID_SEEDS.start)
"""These schedules add summaries, processes without a shutdown guard, and `_choose_lifecycle_event`."""
ROW_SEEDS = range(7 * 10**8, LIFECYCLE_SEEDS.start)
"""These schedules add silent changes of rows and `ackctl verify`. Half of them have no other fault."""
PRIMARY_ZONE_SEEDS = range(6 * 10**8, ROW_SEEDS.start)
"""These schedules begin with the declaration of one or two `primary_zones`."""
PURGING_SEED_INTERVAL = 5
"""In the schedules whose seed is a multiple of this, agents purge their logs and disks fill up."""
RELAY_LOG_SEED_INTERVAL = 7
"""In the schedules whose seed is a multiple of this, relay logs are damaged and discarded."""
ROUND_DURATION = 0.002
PERMANENT_CONDITIONS = (
    state.PAUSED,
    state.APPLIER_STALLED,
    state.LOG_FAILED,
    state.START_FAILS,
    state.ACKS_FAIL,
)


def _has_protocol_step(before: ClusterRecord, after: ClusterRecord) -> bool:
    """Return whether the records differ in a way after which agents briefly disagree with the record."""
    return (
        before.ack_count != after.ack_count
        or before.durability.ack_set != after.durability.ack_set
        or before.durability.retiring != after.durability.retiring
        or before.durability.is_exposed != after.durability.is_exposed
        or before.failover != after.failover
        or before.switchover != after.switchover
    )


class RandomSchedule:
    def __init__(self, seed: int, is_traced: bool = False, favors_restores: bool = False) -> None:
        self._favors_restores = favors_restores
        self._starts_with_deposed_primary = favors_restores and seed % 2 == 1
        self._random = generator = random.Random(seed)
        replicas, ack_count, ack_floor = self._choose_counts()
        create_world = liveness.create_world if generator.random() < 0.03 else liveness.create_ready_world
        cross_zone_acks = ack_count <= (replicas + 1) // 2 and generator.random() < 0.08
        self.world = create_world(replicas, ack_count, ack_floor, cross_zone_acks)
        self.world.has_single_spare_host = generator.random() < 0.4
        self.execution = (TracedExecution if is_traced else Execution)(self.world)
        self._write_probability = generator.choice((0.2, 0.5, 1.0))
        self._delay_probability = generator.choice((0.0, 0.1, 0.3, 0.5))
        self._second_controller_probability = generator.choice((0.0, 0.0, 0.1, 0.5))
        if seed >= FIRST_FULL_SIZE_SEED:
            self.world.is_full_size = True
            self.world.long_transaction = 1 << (self.world.transaction_count + generator.randrange(8))
        if seed % PURGING_SEED_INTERVAL == 0:
            self.world.log_file_size = self.world.record.spec.get_max_log_size() // generator.choice(
                (1, 3, 100)
            )
        self._has_relay_log_faults = seed % RELAY_LOG_SEED_INTERVAL == 0
        self._has_row_faults = seed in ROW_SEEDS
        self._has_foreign_gtids = seed in FOREIGN_GTID_SEEDS
        if seed in LIFECYCLE_SEEDS:
            self.world.summary_number = 0
            if generator.random() < 0.5:
                liveness.remove_shutdown_guards(self.execution)
        if seed in PRIMARY_ZONE_SEEDS:
            zones = tuple(generator.sample(controller.ZONES, generator.randint(1, 2)))
            self.world.record = declare_spec(
                self.world.record, replace(self.world.record.spec, primary_zones=zones)
            )
        self._backups: list[tuple[ClusterRecord, int | None]] = []
        self._sent_holds: list[LogHold] = []
        self._stored_records: list[ClusterRecord] = []
        self._sent_observations: list[Observation] = []

    def run_schedule(self) -> str:
        """Return how the cluster ends, or raise `ViolationError`."""
        try:
            self._run_events()
            return liveness.check_completion(self.execution)
        except state.ClusterLostError:
            return "no usable copy"

    def _run_events(self) -> None:
        generator = self._random
        # Each schedule draws from a few kinds of event, so that it can repeat and combine them.
        choosers = [self._choose_command]
        if generator.random() < (0.5 if self._has_row_faults else 0.93):
            choosers += [self._choose_condition, self._choose_node_fault, self._choose_primary_failure]
            choosers += [self._choose_late_message, self._choose_cluster_fault, self._choose_recovery]
            choosers += [self._choose_split, self._choose_command]
            choosers = generator.choices(choosers, k=4)
        if self._favors_restores:
            choosers += [self._choose_restore_fault] * 3
        if self.world.summary_number is not None:
            choosers += [self._choose_lifecycle_event] * 3
        events = generator.choices(choosers, k=generator.choice((0, 0, 1, 1, 2, 3, 4, 6, 8)))
        if generator.random() < 0.75 or not events:
            events.insert(0, self._choose_command)
        if self._has_row_faults:
            events += generator.choices((self._choose_command, self._choose_row_event), (3, 1), k=4)
            generator.shuffle(events)
            events.insert(0, self._choose_row_fault)
        if self._favors_restores:
            events.insert(generator.randint(0, len(events)), self._choose_store_loss)
        if self._starts_with_deposed_primary and self.world.record.primary:
            self._archive_messages()
            self._depose_primary(self.world.record.primary.instance)
        for choose_action in events:
            self._archive_messages()
            if self.world.record.instances:
                self.execution.run_action(choose_action())
            if self._has_row_faults and generator.random() < 0.5:
                self._run_rounds(40)
            if generator.random() < 0.4:
                self._run_rounds(16, stops_at_protocol_step=True)
            else:
                self._run_rounds(generator.choice((0, 0, 1, 1, 2, 3, 4, 6, 9)))
        if self.world.record.primary and generator.random() < 0.5:
            self._force_failover()

    def _depose_primary(self, name: str) -> None:
        """Fail over, at times by force while the old primary keeps its ackers, and write to the successor."""
        run_action = self.execution.run_action
        if self._random.random() < 0.3:
            run_action(self._choose_split())
            run_action((commands.order_failover, (True,)))
            # Clones from the isolated side fail for ever, so the cluster may never become idle.
            for _ in range(40):
                if not self.execution.run_actions(list_system_actions(self.world)):
                    run_action((controller.wait_for_timer, ()))
        else:
            run_action((faults.partition_host, (name,)))
            liveness.run_until_idle(self.execution)
        self._run_rounds(2)

    def _force_failover(self) -> None:
        """Only a failover turns a wrong record into a lost write, so half of all schedules end with one."""
        if self._random.random() < 0.3:
            self.execution.run_action(self._choose_late_message())
        self.execution.run_action(self._choose_split())
        self._write_probability, self._delay_probability = 1.0, 0.0
        self._run_rounds(3)
        for _ in range(3):
            self.execution.run_action((controller.wait_for_timer, ()))
            self._run_rounds(2)

    def _run_rounds(self, round_count: int, stops_at_protocol_step: bool = False) -> None:
        for _ in range(round_count):
            record = self.world.record
            self._run_round()
            if (
                stops_at_protocol_step
                and _has_protocol_step(record, self.world.record)
                and self._random.random() < 0.6
            ):
                return

    def _run_round(self) -> None:
        """Run a random subset of the system's actions, in order or shuffled, beside client writes."""
        world, draw = self.world, self._random.random
        actions = list(list_system_actions(world, int(draw() < self._second_controller_probability)))
        if delay_probability := self._delay_probability:
            actions = [action for action in actions if draw() >= delay_probability]
        if draw() < 0.2:
            actions.sort(key=lambda _: draw())
        for name, node in world.nodes.items():
            if node.is_gate_open and draw() < self._write_probability:
                arguments = name, self._has_foreign_gtids and draw() < 0.5
                actions.insert(int(draw() ** 2 * len(actions)), (database.submit_write, arguments))
        if self._has_relay_log_faults and world.record.instances and draw() < 0.3:
            fault = self._random.choice((relay_log.discard_relay_log, relay_log.damage_relay_log))
            actions.insert(int(draw() * len(actions)), (fault, (self._choose_name(),)))
        self.execution.run_actions(actions)
        world.now += ROUND_DURATION
        if world.store and draw() < 0.5:
            self.execution.run_action(self._choose_recovery_command())
        if (world.is_recovered or world.foreign_entry) and draw() < 0.1:
            self.execution.run_action((restore.review_hosts, ()))
        if world.has_faults and draw() < 0.2:
            self.execution.run_action((controller.wait_for_timer, ()))
        if world.log_file_size and world.record.instances and draw() < 0.25:
            self.execution.run_action(self._choose_disk_event())
        if draw() < 0.3:
            self._archive_messages()

    def _archive_messages(self) -> None:
        self._stored_records.append(self.world.record)
        self._backups.append((self.world.record, self.world.summary_number))
        self._sent_observations += self.world.controllers[0].observations.values()

    def _choose_counts(self) -> tuple[int, int, int]:
        generator = self._random
        weights = RESTORE_REPLICA_COUNT_WEIGHTS if self._favors_restores else REPLICA_COUNT_WEIGHTS
        (replicas,) = generator.choices(range(1, MAX_REPLICA_COUNT + 1), weights)
        ack_count = generator.randint(1, min(replicas, generator.choice((2, MAX_REPLICA_COUNT))))
        return replicas, ack_count, generator.randint(1, ack_count)

    def _choose_name(self) -> str:
        record = self.world.record
        if record.primary and self._random.random() < 0.2:
            return record.primary.instance
        return self._random.choice(list(record.instances))

    def _choose_names(self) -> tuple[str, ...]:
        return tuple(name for name in self.world.nodes if self._random.random() < 0.6)

    def _choose_command(self) -> Action:
        name = self._choose_name()
        actions: tuple[Action, ...] = (
            (commands.resize_cluster, self._choose_counts()),
            (commands.replace_instance, (name,)),
            (commands.request_switchover, (self._random.choice((name, None)),)),
            (commands.cancel_resize, ()),
            (commands.set_paused, (not self.world.record.is_paused,)),
            (commands.toggle_drain, (name,)),
            (commands.order_failover, (False,)),
        )
        return self._random.choices(actions, (10, 3, 3, 1, 1, 1, 1))[0]

    def _choose_row_fault(self) -> Action:
        return rows.change_row, (self._choose_name(),)

    def _choose_row_event(self) -> Action:
        return (
            self._choose_row_fault() if self._random.random() < 0.2 else (commands.request_verification, ())
        )

    def _choose_lifecycle_event(self) -> Action:
        name, primary = self._choose_name(), self.world.record.primary
        destroyed_names = [node.name for node in self.world.nodes.values() if node.is_destroyed]
        actions: tuple[Action, ...] = (
            (faults.shut_down_primary, (primary.instance if primary else name,)),
            (faults.unmount_state_volume, (name,)),
            (restore.roll_back_store, self._random.choice(self._backups)),
            (commands.request_restart, ()),
            (commands.request_deletion, ()),
            (faults.destroy_host, (name,)),
            (commands.retire_host, (self._random.choice(destroyed_names or [name]),)),
        )
        return self._random.choices(actions, (3, 4, 2, 1, 1, 1, 6 * bool(destroyed_names)))[0]

    def _choose_condition(self) -> Action:
        if self._random.random() < 0.2:
            return faults.add_permanent_condition, (
                self._choose_name(),
                self._random.choice(PERMANENT_CONDITIONS),
            )
        return faults.add_condition, (self._choose_name(), self._random.choice(state.CONDITIONS))

    def _choose_node_fault(self) -> Action:
        if self.world.is_full_size and self._random.random() < 0.3:
            return faults.write_no_op, (self._choose_name(),)
        if self._random.random() < 0.2:
            return faults.restore_old_disk, (self._choose_name(), self._random.choice((1, 2, 5, 100)))
        return self._random.choice(faults.NODE_FAULTS), (self._choose_name(),)

    def _choose_disk_event(self) -> Action:
        generator, name = self._random, self._choose_name()
        self._sent_holds += filter(None, [self.world.nodes[name].log_hold])
        if self._sent_holds and generator.random() < 0.2:
            return disk.deliver_log_hold, (generator.choice(self._sent_holds),)
        if self.world.nodes[name].is_unsynced:
            return disk.apply_in_batches, (name,)
        return disk.set_disk_pressure, (name, *generator.choices(list(DiskPressure), (4, 2, 3, 1, 1)))

    def _choose_primary_failure(self) -> Action:
        primary = self.world.record.primary
        function: Callable[..., bool] = self._random.choice(
            (faults.kill_process, faults.disable_semi_sync, self._random.choice(faults.NODE_FAULTS))
        )
        return function, (primary.instance if primary else self._choose_name(),)

    def _choose_split(self) -> Action:
        """Put the primary, if there is one, on one side with about as many replicas as a commit needs."""
        record, generator = self.world.record, self._random
        names = [
            name for name, instance in record.instances.items() if instance is not record.primary_instance
        ]
        side_size = generator.choice((record.ack_count, generator.randint(0, record.ack_count + 1)))
        side = generator.sample(names, min(side_size, len(names)))
        unreachable_names = [name for name in side if generator.random() < 0.8]
        primary_names = [record.primary.instance] if record.primary else []
        return faults.split_cluster, ((*primary_names, *side), (*primary_names, *unreachable_names))

    def _choose_late_message(self) -> Action:
        """Any earlier message may arrive again, which covers any number of stalled controllers."""
        generator = self._random
        if self._sent_observations and generator.random() < 0.5:
            observation = generator.choice(self._sent_observations)
            self.world.has_faults = True
            return controller.deliver_report, (observation.instance, generator.randrange(2), observation)
        return controller.deliver_configurations, (
            generator.choice(self._stored_records),
            self._choose_names(),
        )

    def _choose_cluster_fault(self) -> Action:
        generator = self._random
        actions: tuple[Action, ...] = (
            (faults.skip_time, (generator.choice((1.5, 4.0, 11.0, 700.0, 4000.0)),)),
            (faults.skew_clock, (generator.randrange(2), generator.choice((-3600.0, -5.0, 5.0, 3600.0)))),
            (faults.restart_controller, (generator.randrange(2),)),
            (faults.cut_all_power, ()),
            (faults.toggle_capacity, ()),
            (restore.restore_store, (generator.choice(self._stored_records),)),
        )
        return generator.choices(actions, (4, 1, 2, 1, 1, 2))[0]

    def _choose_restore_fault(self) -> Action:
        """A wrong recovery loses a write only together with an old disk or an instance that stays away."""
        generator, name = self._random, self._choose_name()
        actions: tuple[Action, ...] = (
            self._choose_store_loss(),
            (restore.reveal_foreign_cluster, (generator.choice((1, 50, 5000)),)),
            (faults.wipe_host, (name,)),
            (faults.restore_old_disk, (name, generator.choice((1, 2, 100)))),
            (faults.add_permanent_condition, (name, generator.choice(PERMANENT_CONDITIONS))),
        )
        return generator.choices(actions, (5, 1, 1, 3, 2))[0]

    def _choose_store_loss(self) -> Action:
        generator = self._random
        backup = generator.choice(self._stored_records) if generator.random() < 0.6 else None
        # Exchanging the reachable agents for the unreachable ones hides the most recent steps.
        unreachable_names = tuple(
            name for name, node in self.world.nodes.items() if controller.is_reachable(node)
        )
        return restore.restore_store, (
            backup,
            generator.choice((None, self._choose_names(), unreachable_names)),
            generator.random() < 0.3,
        )

    def _choose_recovery_command(self) -> Action:
        """The operator works in any order, while the agents return in any order."""
        actions: tuple[Action, ...] = (
            (restore.recover_cluster, ()),
            (restore.apply_fleet_file, ()),
            (restore.choose_history, (self._random.randrange(2),)),
            self._choose_recovery() if self.world.record.instances else (restore.apply_fleet_file, ()),
        )
        return self._random.choices(actions, (5, 3, 1, 2))[0]

    def _choose_recovery(self) -> Action:
        names = [name for name, node in self.world.nodes.items() if node.conditions]
        return (faults.heal_node, (self._random.choice(names),)) if names else self._choose_condition()
