# `rotate-passwords` cut off a replica during a certificate change

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A replica that had restarted with the declared `ssl_ca` could not connect.

**Cause.** That file has a copy of the self-signed certificate. Phase 2 gave the members that had not restarted a new one.

**Fix.** Phase 2 waits while a member has `ssl_cert` pending (`rotation_needs_restart`), and a restart proceeds meanwhile. Refusing the command was rejected,
because an `apply` can also follow it.

**Cost.** Such a rotation completes only after the restart.

**Test.** `test_rotation_keeps_the_certificate_until_pending_tls_options_are_applied`
