# `apply` accepted ciphers that exclude the cluster's certificate

**Found by** an independent test of the operator's tools (a model).

**Symptom.** With only TLS 1.2, no replica could connect.

**Cause.** The list was checked only for the self-signed certificate.

**Fix.** Each member's agent expands `ssl_cipher` with OpenSSL, and requires a cipher for the key of `ssl_cert`.

**Test.** `tests/mysql/test_ciphers.py`
