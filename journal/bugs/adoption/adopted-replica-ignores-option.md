# Adopted replicas ignored a declared option

**Found by** an independent test of security (a model).

**Symptom.** After a change of `sql_mode` and a restart, only the former primary had the new value.

**Cause.** A variable that was assigned at run time enters the spec with `loose_`. The replicas' line without that prefix counted as an option of their own, which no change of the other name ended.

**Fix.** Both comparisons ignore the prefix.

**Cost.** A replica that an earlier release adopted with such a pair of names takes the spec's value at its next start.

**Tests.** `test_program_keeps_its_link_and_replica_follows_a_changed_option`.
