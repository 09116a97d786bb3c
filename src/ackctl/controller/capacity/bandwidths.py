"""The rates that the declared and learned capacities of its hosts leave a clone. Only estimates use them."""

import math
from collections.abc import Mapping

from ackctl.controller.state.schema import StoredHost
from ackctl.protocol.durations import CopyLimits
from ackctl.protocol.pacing import HostCapacity
from ackctl.protocol.record import ClusterRecord, InstanceRecord

DISK_SHARE = 0.75
"""The limiter runs at 87% of a capacity, which includes the databases' own load."""
LINK_SHARE = 0.85
MAX_REQUEST_SIZE = 256 * 1024
"""The limiter's largest write, and the largest request that a cloud volume counts as one."""


def compute_copy_limits(
    record: ClusterRecord,
    recipient: InstanceRecord,
    hosts: Mapping[str, StoredHost],
    reported_capacities: Mapping[str, HostCapacity],
    spare_core_counts: Mapping[str, float | None],
) -> CopyLimits:
    """A chain runs at the rate of its slowest host. A dry run declares capacities that no agent has yet."""
    order = recipient.clone_order
    members = [record.instances.get(name) for name, _ in order.chain.members] if order and order.chain else []
    donor = record.instances.get(order.donor.instance) if order else None
    data_rate = link_rate = recipient_rate = core_count = math.inf
    for instance in filter(None, (recipient, *members, donor)):
        if (host := hosts.get(instance.placement.host)) is None:
            continue
        spec, reported = host.spec, reported_capacities.get(instance.placement.host, HostCapacity())
        bandwidth, iops = (
            (reported.disk_read_bandwidth, reported.disk_read_iops)
            if instance is donor
            else (reported.disk_write_bandwidth, reported.disk_write_iops)
        )
        request_rate = (spec.disk_iops or iops or math.inf) * MAX_REQUEST_SIZE
        data_rate = min(data_rate, spec.disk_bandwidth or bandwidth or math.inf, request_rate)
        recipient_rate = data_rate if instance is recipient else recipient_rate
        link_rate = min(link_rate, spec.link_bandwidth or reported.link_bandwidth or math.inf)
        core_count = min(core_count, spare_core_counts.get(instance.placement.host) or math.inf)
    return CopyLimits(DISK_SHARE * data_rate, LINK_SHARE * link_rate, DISK_SHARE * recipient_rate, core_count)
