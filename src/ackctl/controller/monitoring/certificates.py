"""When the certificates that a controller depends on expire."""

import functools
from collections.abc import Mapping
from pathlib import Path

from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.settings import ControllerSettings
from ackctl.transport.authority import TrustBundle
from ackctl.transport.reloading import FileBackedValue


def _read_expiry(path: str) -> float:
    bundle = TrustBundle.read_file(Path(path))
    expiries = (*(item.not_valid_after_utc for item in bundle.authorities), *bundle.revocation_expiries)
    return min(expiries).timestamp()


class CertificateMonitor:
    def __init__(self, settings: ControllerSettings, streams: Mapping[str, HostStream]) -> None:
        self._streams = streams
        agent_security = settings.agent_security or settings.security
        self._file_expiries = {
            path: FileBackedValue([path], functools.partial(_read_expiry, path))
            for tls in filter(None, (settings.security.tls, agent_security.tls, settings.store.tls))
            for path in (tls.ca_file, tls.certificate_file)
        }

    def get_expiry_times(self) -> dict[str, float]:
        """Return the times by file, and by `agent:HOST` for the certificate that an agent last presented."""
        return {path: expiry.get_value() for path, expiry in self._file_expiries.items()} | {
            f"agent:{host}": stream.certificate_expires_at
            for host, stream in self._streams.items()
            if stream.certificate_expires_at is not None
        }
