"""SSL contexts for mutual TLS."""

import ssl

from ackctl.transport.settings import SettingsError, TlsSettings


def create_context(protocol: int, tls: TlsSettings) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_verify_locations(tls.ca_file)
        context.load_cert_chain(tls.certificate_file, tls.key_file)
    except OSError as error:
        raise SettingsError(
            f"cannot load ca_file={tls.ca_file}, certificate_file={tls.certificate_file} "
            f"and key_file={tls.key_file}: {error}"
        ) from error
    if context.cert_store_stats()["crl"]:
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    return context
