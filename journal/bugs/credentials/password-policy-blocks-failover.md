# A password policy blocked every promotion

**Found by** an independent test of security (a model).

**Symptom.** With `validate_password.special_char_count = 2`, no write succeeded after a crash of the primary.

**Cause.** A promotion creates the replicas' accounts, and the derived passwords have one special character.

**Fix.** Every account statement of the agent has the password's hash, which MySQL does not validate. Another password format would have broken running clusters, and could not meet a minimum length above 32.

**Cost.** The agent computes one hash per account and secret, and caches it. These accounts always use `caching_sha2_password`, as does a rotated `root`.

**Tests.** `test_promotion_and_rotation_pass_any_password_policy`.
