# A revoked certificate kept reading an agent's stream

**Found by** an independent test of access control (a model): a client that only read still got observations 20 s after its revocation.

**Cause.** A revocation ended the input of the TLS connection, which OpenSSL reports only when the peer next sends.

**Fix.** Writes to such a connection fail too, and the event loop then aborts the transport. The SSL context has no reference to the transport, and a watcher in
the HTTP middleware would have covered no client.

**Cost.** One set lookup for each TLS write of the control plane, not measured.

**Test.** `test_revocation_ends_the_stream_of_a_client_that_only_reads` in `tests/transport/test_rotation.py`.
