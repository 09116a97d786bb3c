# The status showed a K that was not in effect

**Found by** an independent check of recorded histories (a model).

**How it showed.** The primary's agent was suspended before a raise. The status showed K=2 while commits needed one ack.

**Cause.** It reported the ordered K.

**Fix.** Unless the primary has confirmed its recorded configuration, the status and the metric report `min_ack_count`, which
rises only after a barrier. A recovered record reports the K that the recovery has read.

**Cost.** None.

**Test.** `tests/controller/test_confirmed_ack_count.py`
