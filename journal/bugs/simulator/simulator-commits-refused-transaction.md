# The simulator committed a pipeline for which redis-py raised an error

**Found by** an independent test of the clients (a model), with redis-py's default pipeline.

**Cause.** `MULTI` and `EXEC` were unknown commands, and each `SET` between them committed by itself.

**Fix.** `MULTI` gets an error and ends the connection. **Cost.** None.

**Test.** `tests/sim/test_refused_transaction.py`.
