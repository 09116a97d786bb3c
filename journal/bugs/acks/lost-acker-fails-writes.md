# The loss of a required acker fails writes (open)

**Found by** a lab run that lost a donor which acked (a model).

**Symptom.** About 100 writes failed.

**Likely cause.** The gate closes 0.5 s after fewer than K ackers are connected, whatever `commit_timeout` is, and rule 7 lowers K only behind
a closed gate. The run itself was not repeated.

**No fix was built.** The closed gate is what proves that no write with fewer acks needed the denied acker. A spare acker avoids the closure.

Two other [observations](../../decisions/lab-campaigns.md) have no known cause and no test: the failed writes of an overloaded demo, and one write of 4.1 s in a rolling upgrade.

**Test.** `test_loss_of_one_of_two_required_ackers_disconnects_no_client` in `tests/agent/test_known_issues.py` (`xfail`).
