# An adoption reported one password option and refused a harmless one

**Found by** an independent test of the operator's tools, and one of security (a model).

**Symptom.** A leftover `loose_keyring_encrypted_file_password` entered the spec, which the read-only token can read. `password_history = 5` was a blocker.

**Cause.** The pattern for secrets had only `report_password`. `mysqld --print-defaults` prints each option that begins with `password` as `--password=*****`, which was then checked as an option.

**Fix.** A name that ends in a word for a secret is a blocker, except for known switches. The masked line is skipped, because the server reports those options as variables.

**Cost.** None.

**Tests.** `test_only_a_secret_option_is_a_blocker_and_its_value_is_not_reported`.
