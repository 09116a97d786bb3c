"""Records and resources for the controller's tests."""

from msgspec.structs import replace

from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.state.schema import StoredHost
from ackctl.protocol.commands import create_record
from ackctl.protocol.configuration import CloneOrder, Configuration, Version
from ackctl.protocol.record import ClusterRecord, InstanceRecord, Placement
from ackctl.protocol.record_updates import configure_instance
from ackctl.protocol.view import get_peer

SPEC = ClusterSpec(engine="sim", replicas=2, ack_count=1, ack_floor=1)


def get_placement(host: str) -> Placement:
    """The first letter of `host` is its zone."""
    return Placement(host, host[0], f"{host}:7400")


def create_resources(hosts: str, slots: int = 4, **limits: float) -> FleetResources:
    resources = FleetResources()
    resources.limits = FleetLimits(**limits)
    for name in hosts.split():
        resources.hosts[name] = StoredHost(spec=HostSpec(address=f"{name}:7400", zone=name[0], slots=slots))
    return resources


def create_placed_record(cluster: str, hosts: str, *, is_repair: bool = False) -> ClusterRecord:
    """Return a record with the instances `<cluster>-1` and so on, one on each of `hosts`."""
    instances = {}
    for number, host in enumerate(hosts.split(), start=1):
        name = f"{cluster}-{number}"
        configuration = Configuration(
            cluster=cluster,
            instance=name,
            version=Version(1, number),
            engine_settings=SPEC.sim,
            cluster_secret="secret",
        )
        instances[name] = InstanceRecord(
            placement=get_placement(host), configuration=configuration, is_repair=is_repair
        )
    record = create_record(cluster, SPEC, "secret")
    return replace(
        record, instances=instances, last_instance_number=len(instances), version=Version(1, len(instances))
    )


def start_clone(record: ClusterRecord) -> ClusterRecord:
    """Clone the last instance from the first."""
    donor, *_, recipient = record.instances.values()
    order = CloneOrder(1, get_peer(donor), get_peer(donor), 1000, 60.0)
    return configure_instance(record, recipient.name, provisioning=order)
