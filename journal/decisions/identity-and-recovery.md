# Identity and recovery

## The problem

Release 0.2.0 rebuilt a lost record from names, roles and version numbers, with one more condition for each bug
([store-restore-adoption.md](store-restore-adoption.md)). An independent check lost the store and ran `apply` while a
cluster's agents were down. That created a second cluster, and `adopt` deleted the first with 7,195 acknowledged
writes, because the second had the higher version. With the hosts in another order it overwrote the secret. The model
had missed both, since it had no `apply`, no empty store and no unregistered host.

## Options

| Question | Options | Choice |
|---|---|---|
| Cluster ID | A stored random value, or a hash of the random secret | The hash. Every record and agent state of format 1 already has it, and an ID cannot disagree with its secret. |
| Member list | In each stored configuration, or attached when one is sent | Attached. Storing it makes a record quadratic in its members, and each change would give the primary a new version, which voids a barrier. |
| Term | A counter, or the version of the promotion | The version. Two branches can both count to 4, but they cannot share an epoch. A record keeps the last term of each earlier epoch, so ancestry is a comparison. |
| Which hosts must answer, without a primary that has K ackers | The manifest's members, or every registered host too | Every host. With an empty `ack_set`, a new clone can be promoted although no older member has received its name. This is from reasoning; I did not run the other option. |
| `ack_set` | Carried in the manifest, or the weakest claim | The weakest claim. An exposure that only the lost record knew would be forgotten. The cost is `--accept-data-loss` when the store and the primary's host are lost together. |
| Orphans | Deleted after a barrier, or kept | Kept. A barrier proves nothing about writes outside the recorded history. |

The manifest carries `checkpoint` and the primary's incarnation, so the ordinary definition of an errant transaction
holds after a recovery. A deposed primary's unacknowledged commits no longer block it. A recovery also needs no
running process, only the agents' state, which matters when a 2 TB instance takes minutes to start.

Deferred creation became a fourth mode. As a kind of `Recovering`, it would have let the restored backup of a new
record create its cluster again without an operator.

## Wrong guesses

- I expected the member list to make the `apply` after a restore unnecessary. The first 3,000 schedules restored a
  backup from before the cluster's first instance, found no manifest on the backup's hosts, and created the cluster again.
  The requirement is back, as `Recovering.needs_fleet_file`.
- I skipped 1,000 instance numbers only while a host was missing. The same search reused the name of a clone on an
  unregistered host. A recovery now always skips them.
- The mutant that trusts a primary without ackers survived 5,000 schedules. The model went on delivering the lost
  record's configurations, which fenced every deposed primary before the recovery saw it. They now stop in 70% of the losses,
  and seed 125 caught the mutant.
- The orphan scan checked a host again only for the clusters that it had last seen there. The test with two clusters on
  real processes left one replica running. Every recovery now causes a scan of every host.
- A member that did not report got a configuration without an incarnation, so an empty host reported it as provisioning
  and it held its slot. One of 20,000 schedules then ran out of hosts.

Two mutants survive 5,000 random schedules and have directed ones: an agent that accepts a history without its term,
and a recovered record that is not exposed.

## Without manifests

A temporary variant of the search sent no manifest in the first epoch, as after an upgrade. In 4,000 schedules it broke
no safety property. 14 failed the liveness check, 12 of them because they needed `--accept-data-loss`.

## Faults with other features, from the review of 0.3.0

| Features | Fault | Change |
|---|---|---|
| Manifests, orphans | A member's copy on another host counted as that member, and ran unreported. | It is an orphan. |
| `--keep-history`, slow starts | A copy in crash recovery reports an empty set. The refusal then claimed that the other history held all its transactions, and advised keeping that one. | A history with such a copy is not compared. |

## Limits that 0.3.0 removed

| Limit | Options | Choice |
|---|---|---|
| A fleet file omits every host of a cluster after a loss of the store | Each agent stores the fleet's host list; hosts named in other clusters' manifests must answer; any sign of a lost store makes a creation need confirmation | The third. The first needs a second membership protocol, and the second misses dedicated hosts. If no listed host holds any cluster, the input equals that of a first installation. |
