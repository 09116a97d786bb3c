# A failed acker that still ran was not replaced

**Found by** an independent test of clones (a model).

**Symptom.** The only acker lacked a tablespace. Writes stopped until `replace_after`.

**Cause.** A replacement was urgent only for a replica without a running process.

**Fix.** It is also urgent for one that cannot write its log or read its data.

**Cost.** None.

**Tests.** `tests/protocol/test_unusable_copies.py`.
