# After a release, commits waited until another client wrote

**Found by** a test of the fixes for releases (a model).

**How it showed.** At K=2, a replica was killed during its handover. It reconnected and applied the four waiting commits, but their clients waited until a fifth one wrote (3 of 3 runs). No write was lost.

**Cause.** A replica that reconnects does not ack what it already holds. A managed primary's markers cover that, and a released one has none.

**Not changed.** It is MySQL's own behavior after any such crash, and ackctl writes nothing to a released server. The manual advises a heartbeat write.
