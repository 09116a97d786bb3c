"""When the certificates that a controller depends on expire."""

from collections.abc import Mapping
from pathlib import Path

from cryptography import x509

from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.settings import ControllerSettings


class CertificateMonitor:
    """It reads the files once, because a process keeps using the certificates that it started with."""

    def __init__(self, settings: ControllerSettings, streams: Mapping[str, HostStream]) -> None:
        self._streams = streams
        self._file_expiries: dict[str, float] = {}
        agent_security = settings.agent_security or settings.security
        for tls in filter(None, (settings.security.tls, agent_security.tls, settings.store.tls)):
            for path in (tls.ca_file, tls.certificate_file):
                certificates = x509.load_pem_x509_certificates(Path(path).read_bytes())
                self._file_expiries[path] = min(item.not_valid_after_utc for item in certificates).timestamp()

    def get_expiry_times(self) -> dict[str, float]:
        """Return the times by file, and by `agent:HOST` for the certificate that an agent last presented."""
        return self._file_expiries | {
            f"agent:{host}": stream.certificate_expires_at
            for host, stream in self._streams.items()
            if stream.certificate_expires_at is not None
        }
