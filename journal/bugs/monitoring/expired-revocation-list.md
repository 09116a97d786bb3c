# A revocation list expired without an alert

**Found by** an independent test of the operator's tools, as a lead (a model).

**Symptom.** An expired list admits nobody, so it is no security fault. Every new connection between the daemons fails, though, and no alert preceded that.
`rotate-authority` also raised `ValueError` for an expired authority with a revoked certificate.

**Cause.** The expiry metric read only certificates. The lists of an operator's own authority end much earlier. The rotation signed a list that ended before it began.

**Fix.** The metric covers the lists in `ca_file`, and a list begins no later than its authority ends. Accepting an expired list was rejected, because it can lack a revocation.

**Cost.** A list that is valid for less than 30 days keeps the example alert firing.

**Tests.** `tests/transport/test_expiry.py`
