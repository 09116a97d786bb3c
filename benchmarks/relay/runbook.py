"""The same growth by the manual procedure: one stock clone at a time, at the cap as a fixed rate.

It is the careful variant. A replica is the donor, and a new replica acks only after its catch-up.
"""

import asyncio
import math
import time

from ackctl.sim.faults import call_admin
from benchmarks.deployment import Parameters
from benchmarks.engine_cluster import Member, start_cluster
from benchmarks.relay.links import add_queue, list_outbound_matches
from benchmarks.relay.measurement import SETTLE_DURATION, Growth, Scenario, format_growth


def limit_member_link(member: Member, bandwidth: int) -> None:
    if not member.is_mysql:
        call_admin(member.context.runtime_directory, "set_link_bandwidth", bandwidth=bandwidth)
        return
    port, process = member.context.port, member.engine.find_process()
    assert process is not None
    matches = list_outbound_matches(process, lambda address: address.port != port)
    add_queue(f"1:{port:x}", bandwidth, [f"match ip sport {port} 0xffff", *matches])


async def measure_manual_growth(scenario: Scenario, parameters: Parameters) -> tuple[str, bool]:
    parameters = scenario.adapt_parameters(parameters)
    async with start_cluster(
        parameters.engine,
        replicas=scenario.replicas,
        ack_count=scenario.ack_count,
        write_rate=parameters.write_rate,
        data_size=parameters.data_size,
    ) as cluster:
        for member in cluster.members:
            limit_member_link(member, parameters.link_bandwidth)
        await asyncio.sleep(SETTLE_DURATION + parameters.baseline_duration)
        start, copy_intervals = time.monotonic(), []
        cluster.declare_spec(scenario.final_replicas, scenario.ack_count)
        while len(cluster.members) <= scenario.final_replicas:
            replica = cluster.add_member()
            await replica.start_empty()
            copy_start = time.monotonic()
            await replica.clone_from(cluster.members[1], parameters.clone_rate)
            copy_intervals.append((copy_start, time.monotonic()))
            await replica.start_process()
            await cluster.allow_all_replicas()
            await cluster.attach_replica(replica)
        end = time.monotonic()
        history, report = await cluster.check_history()
    copy_start, copied_at = copy_intervals[0]
    growth = Growth(
        baseline=(start - parameters.baseline_duration, start),
        start=start,
        copied_at=copied_at,
        end=end,
        mean_rate=parameters.data_size / (copied_at - copy_start),
        peak_rate=math.nan,
        failed_clone_count=0,
        is_correct=report.is_ok,
    )
    return format_growth(growth, history, parameters), growth.is_correct
