# Lost and refused writes paged nobody

Every rule watched a state. An exposure of 107 transactions was over in a second, and a failover in three, so no scrape saw them. A cluster whose primary was not
observed had no sample for either write alert, and a cordon silenced a host that still had members.

| Option | Verdict |
|---|---|
| Counters in the controller | They restart with it and move with the cluster, so `increase` loses the event that matters most. |
| Read the event log at each scrape | The log is bounded, and a fleet's resize can push the event out. |
| Store the last time of each kind with the record | Chosen. The writer sets it in the transaction that stores the event. |

An exposure during an outage of the controllers is dated when they return, so it still alerts. `mark_errant` is not counted as a loss, because an
ordinary failover can cause it with a tail that no client saw succeed. The count of clusters that all controllers should export reveals one that is not scraped.

Each closure of the gate and each failover is critical, since each fails payments. The loss of a zone therefore raises many alerts, which Alertmanager has to group.
