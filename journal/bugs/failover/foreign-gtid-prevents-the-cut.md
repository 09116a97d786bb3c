# A foreign GTID in a deposed primary's tail causes a clone

**Found by** an independent check of a recorded history (a model). **Open.**

**How it showed.** Three commits waited for acks, the second under another server's GTID. After the failover the event `tail_not_cut` reported a gap, and the copy was rebuilt. No write was lost.

**Cause.** The scan of the tail accepts only the server's own consecutive GTIDs.

**Not fixed.** No fix was tried. The refusal keeps the data safe, and costs one clone.

**Test.** The expected failure `test_tail_with_a_foreign_gtid_is_cut`.
