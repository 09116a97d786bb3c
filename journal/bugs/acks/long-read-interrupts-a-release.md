# A long read of root interrupted a release of commits

**Found by** a review of the primary's fixes (a model), as a lead.

**Symptom.** A `SELECT` that root began during a release of waiting commits made the release time out, which kills the server.

**Cause.** Sessions were ended only once, before the release. `FLUSH TABLES WITH READ LOCK` afterward also waits for later reads.

**Fix.** While the statement waits for the flush, the driver ends the clients' sessions every 50 ms.

**Test.** `test_long_read_of_root_does_not_delay_a_release`.
