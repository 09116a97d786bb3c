# No critical alert fired while a cluster had no primary

**Found by** an independent test of the simulator (a model), which evaluated the rules on 90 s of metrics from a failover that waited for a backlog.

**Cause.** The only rule for writes needed a sample of the gate, and a dead primary has none.

**Fix.** `AckctlWritesUnavailable` fires after 15 s of `ackctl_cluster_write_outage`. **Cost.** A closed gate fires both alerts.

**Test.** `deploy/prometheus/alerts_test.yml`.
