# Host classes

## Problem

A hardware refresh moves a cluster to hosts with more memory, but `mysql.options` belonged to the cluster. Once the larger
buffer pool was declared, a replica on an old host restarted with it. An operational review found this.

## Where an override is resolved

| Option | Result |
|---|---|
| The agent resolves it | Agents would need their labels and a new wire format, and every reader of the options would change. |
| `Placement` stores the labels | It is immutable, and existing hosts get their labels after their instances exist. A recovery compares placements. |
| The planner asks for the host's present labels (chosen) | A configuration holds plain options, as before. No record or manifest has a new field. |

After a loss of the store, the fleet file supplies the labels again, and a recovered member keeps the configuration that its agent has.
An instance on an unregistered host keeps its options, because its class is unknown.

## Memory

The reservation is computed from the specs and the present labels, so nothing new is stored. Claims of a fixed size each would have needed
hundreds of store keys for one instance. Instead, controllers claim the lowest free slot of a host with `memory`, as they do for a scarce disk,
so that concurrent placements conflict. `apply` refuses only an excess that it increases. Otherwise one overcommitted host would block every change.

## Wrong guesses

- The first refresh test expected no error at all. The lab's load repeats no write, and the switchover refused one as read-only on each engine, as
  documented. The test now permits no error before the switchover, and no unknown outcome.
- `labels` is also a field name of format 1, whose request digests include defaults. The unset `labels` of a host must be omitted there, and the
  host selection's field is named `host_labels`.
