# A cluster's own certificate stopped its replication

**Found by** an independent test of security (a model).

**Symptom.** After `ssl_ca`, `ssl_cert` and `ssl_key` were added to a running cluster, the first member that restarted could not replicate with the others.

**Cause.** Each member trusts only the authority that it started with.

**Fix.** Before a change of these options is stored, each member's agent runs a handshake in memory between its present files and the declared ones, in both directions. `apply` refuses the change if one fails, and the docs give steps that pass. A bundle that the agent maintains was rejected: a new clone would not know the earlier authority, and a released server's bundle would never be refreshed.

**Cost.** A change of the authority takes three rolling restarts, and every member's agent must answer. A file that is overwritten in place is not checked.

**Tests.** `test_certificate_changes_only_after_every_member_trusts_its_authority`.
