"""A fleet whose nodes connect through the lab's proxy. Only this module imports `ackctl`.

The lab causes the faults. Its load generator, evidence files and checker are not used.
"""

from pathlib import Path

import msgspec

from ackctl.lab.faults import ActiveFault, AnyFault, ChangeRow, FaultInjector
from ackctl.lab.faults.targets import NoTargetError
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.sim.faults import call_admin
from tests.independent.fleet import HOST_COUNT, Fleet

__all__ = ["InstrumentedFleet", "NoTargetError"]


class InstrumentedFleet(Fleet):
    injector: FaultInjector | None = None

    def start_processes(self, controller_count: int) -> None:
        options = FleetOptions(host_count=HOST_COUNT, controller_count=controller_count, injects_faults=True)
        self.injector = FaultInjector(LocalFleet.start(self.directory, self.fleet_file.read_text(), options))

    def inject(self, kind: str, *names: str, **options: object) -> ActiveFault:
        """`kind` and `options` are those of docs/development/lab.md. The fault lasts until `heal`."""
        document = {"kind": kind, "target": names, **options}
        return self.injector.inject(msgspec.convert(document, AnyFault | ChangeRow))

    def is_simulator_omitting_fsyncs(self, instance_directory: Path) -> bool:
        try:
            return call_admin(instance_directory / "run", "read_status")["is_relaxed"]
        except OSError:
            return False

    def heal(self) -> None:
        super().heal()
        self.injector.heal_all()

    def stop(self) -> None:
        try:
            super().stop()
        finally:
            if self.injector:
                self.injector.fleet.stop()  # `local down` does not stop the proxy.
