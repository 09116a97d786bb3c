"""An SSL context for asyncio that follows its files, and ends the connections that they no longer permit."""

import asyncio
import ssl
import weakref
from pathlib import Path
from typing import Any

from cryptography import x509

from ackctl.transport.authority import TrustBundle
from ackctl.transport.reloading import RECHECK_INTERVAL, FileBackedValue
from ackctl.transport.settings import TlsSettings
from ackctl.transport.tls import create_context

_untrusted_connections = weakref.WeakSet[ssl.SSLObject]()


class _RevocableConnection(ssl.SSLObject):
    def write(self, data: Any) -> int:
        if self in _untrusted_connections:
            raise ConnectionAbortedError("the certificate of the peer is no longer trusted")
        return super().write(data)


class ReloadingContext(ssl.SSLContext):
    """Each connection uses a context that was loaded from the current files."""

    def __init__(self, protocol: int, tls: TlsSettings) -> None:
        self._current = FileBackedValue(
            (tls.ca_file, tls.certificate_file, tls.key_file),
            lambda: (create_context(protocol, tls), TrustBundle.read_file(Path(tls.ca_file))),
        )
        self._connections = weakref.WeakKeyDictionary[ssl.SSLObject, tuple[ssl.MemoryBIO, TrustBundle]]()
        self._timer: asyncio.TimerHandle | None = None

    def wrap_bio(self, incoming: ssl.MemoryBIO, *arguments: Any, **options: Any) -> ssl.SSLObject:
        context, bundle = self._current.get_value()
        context.sslobject_class = _RevocableConnection
        connection = context.wrap_bio(incoming, *arguments, **options)
        self._connections[connection] = incoming, bundle
        self._timer = self._timer or asyncio.get_running_loop().call_later(0, self._end_untrusted_connections)
        return connection

    def _end_untrusted_connections(self) -> None:
        """Such a connection fails at the next bytes in either direction."""
        _, bundle = self._current.get_value()
        for connection, (incoming, accepting_bundle) in list(self._connections.items()):
            # A connection has no version before its handshake ends.
            if accepting_bundle is bundle or connection.version() is None:
                continue
            certificate = x509.load_der_x509_certificate(connection.getpeercert(binary_form=True) or b"")
            if bundle.has_withdrawn_trust(certificate, accepting_bundle):
                incoming.write_eof()
                _untrusted_connections.add(connection)
            self._connections[connection] = incoming, bundle
        loop = asyncio.get_running_loop()
        self._timer = (
            loop.call_later(RECHECK_INTERVAL, self._end_untrusted_connections) if self._connections else None
        )
