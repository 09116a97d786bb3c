"""Checks that members accept each other's certificates, also while only some have restarted with new ones."""

import contextlib
import ssl
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.rsa import RSAPublicKey

from ackctl.config.mysql_options import (
    INVALID_TLS_FILES_PREFIX,
    TLS_OPTION_NAMES,
    normalize_option_name,
    remove_loose_prefixes,
)
from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.configuration import files


class TlsFiles(NamedTuple):
    authority_path: str
    certificate_path: str
    key_path: str


def find_handshake_error(client: TlsFiles, server: TlsFiles) -> str | None:
    """Run a handshake in memory. Like replication, it verifies no host name."""
    try:
        client_context = ssl.create_default_context(cafile=client.authority_path)
        client_context.check_hostname, client_context.verify_flags = False, ssl.VERIFY_DEFAULT
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(server.certificate_path, server.key_path, password="")
        requests, replies = ssl.MemoryBIO(), ssl.MemoryBIO()
        client_end = client_context.wrap_bio(replies, requests)
        server_end = server_context.wrap_bio(requests, replies, server_side=True)
        for end in (client_end, server_end) * 2:
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
        client_end.do_handshake()
    except OSError as error:
        return (
            f"a member with ssl_ca={client.authority_path} cannot replicate from one with "
            f"ssl_cert={server.certificate_path} and ssl_key={server.key_path}: {error}"
        )
    return None


def find_cipher_error(options: Mapping[str, str]) -> str | None:
    """Unlike a suite of TLS 1.3, a cipher of TLS 1.2 works with one type of key."""
    options = remove_loose_prefixes(options)
    if "1.3" in options.get("tls_version", "1.3") or not (ciphers := options.get("ssl_cipher")):
        return None
    key_type = "ECDSA"
    if path := options.get("ssl_cert"):
        public_key = x509.load_pem_x509_certificate(Path(path).read_bytes()).public_key()
        key_type = "RSA" if isinstance(public_key, RSAPublicKey) else key_type
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with contextlib.suppress(ssl.SSLError):
        context.set_ciphers(ciphers)
        if any(cipher["auth"] == f"auth-{key_type.lower()}" for cipher in context.get_ciphers()):
            return None
    return (
        f"ssl_cipher={ciphers!r} would prevent replication; add a cipher for the certificate's {key_type} key"
    )


def _resolve_files(context: InstanceContext, options: Mapping[str, str]) -> TlsFiles:
    directory = context.runtime_directory.absolute()
    default_names = (files.CERTIFICATE_NAME, files.CERTIFICATE_NAME, files.KEY_NAME)
    return TlsFiles._make(
        str(context.data_directory / options.get(name, directory / default_name))
        for name, default_name in zip(TLS_OPTION_NAMES, default_names, strict=True)
    )


def find_transition_error(context: InstanceContext, options: Mapping[str, str]) -> str | None:
    """Return why the running server and one that starts with `options` could not replicate, or None."""
    started = _resolve_files(context, files.read_started_options(context))
    declared = _resolve_files(context, {normalize_option_name(name): path for name, path in options.items()})
    if started == declared:
        return None
    # A certificate that has expired must not prevent its own replacement.
    error = find_handshake_error(started, declared)
    if started_error := find_handshake_error(started, started):
        return error and f"{INVALID_TLS_FILES_PREFIX}{started_error}"
    return error or find_handshake_error(declared, started)
