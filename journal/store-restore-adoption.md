# Adoption after a restore of the store

A restored record has an outdated `ack_set`, primary, instance list and spec.

- **Observations are not enough.** They carry neither roles nor the cluster's secret, so adoption reads each
  agent's stored configurations (`POST /v1/inventory`). The same path then works with no backup at all.
- **Which primary?** Requiring every host to answer would let one dead host block 400 clusters. Rule 9 fences
  all but fewer than K ackers, so a writable primary with K ackers still configured on it has not been failed
  over. Only a cluster without that proof needs a complete inventory.
- **No new planner mode.** The adopted record uses states that the planner has already: exposed,
  `min_ack_count` 1, and every admitted but unverified replica as a retiring member of `ack_set`.
- **The spec is outdated too.** Keeping the backup's spec would shrink a cluster that has grown since, and
  lower K below a floor declared since. Adoption raises the spec to what runs. Pausing the cluster instead
  was rejected, because the K policy continues during a pause and would use the old floor.
- **`passed_barrier` keeps its old epoch.** A new-epoch value would exceed `released_at` and open the write
  gate without a barrier.
- **Names.** An unreachable host can hold instances that nobody knows. Reusing such a name would admit that
  instance at the primary, so the counter skips 1,000 names when a host does not answer.
- **An empty store plus `apply`** would create a second, empty cluster under the old name. `apply` therefore
  reads the inventory before it creates a cluster.
