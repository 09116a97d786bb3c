# A replica that had just restarted was released fenced

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A replica crashed during the release, while its agent was cut off from the controller. It was handed over offline and with a stopped receiver. At K=2, every commit waited, and the status showed no error.

**Cause.** The handover changed the files for the next start, but gave a running replica no role.

**Fix.** The handover connects such a replica to its source and admits its readers, as its next start would. A primary that is offline or read-only reports an error, which fails `release --wait`.

**Cost.** A primary that has restarted fenced stays so until the operator restarts it.

**Test.** `tests/agent/test_fenced_handover.py`
