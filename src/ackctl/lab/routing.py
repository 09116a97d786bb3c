"""The health check of a load balancer, against the agents of a local fleet without TLS."""

import contextlib
import http.client

from ackctl.lab.fleet import LocalFleet

CHECK_TIMEOUT = 1.0


def is_routed_as_primary(fleet: LocalFleet, instance: str) -> bool:
    return passes_health_check(fleet, instance, "/primary")


def passes_health_check(fleet: LocalFleet, instance: str, path: str) -> bool:
    agent = fleet.layout.nodes[fleet.get_instance(instance).host]
    with contextlib.closing(http.client.HTTPConnection(agent.address, timeout=CHECK_TIMEOUT)) as connection:
        try:
            connection.request("GET", f"{path}?instance={instance}")
            return connection.getresponse().status == http.client.OK
        except OSError:
            return False
