"""Host slots and clone budgets as pools of numbered claims.

A claim is the store key `claims/<pool>/<index>`. The transaction that writes a cluster's record also
creates its new claims, on the condition that they are absent, and deletes its old ones. Indexes are below
the pool's limit, so controllers cannot exceed a limit together, and they conflict only on equal indexes.
"""

import itertools
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping

from ackctl.controller.state.schema import CLAIM_PREFIX
from ackctl.protocol.record import ClusterRecord, Placement

SLOT_POOL = "slots/"
HOST_CLONE_POOL = "host-clones/"
ZONE_CLONE_POOL = "zone-clones/"
FLEET_CLONE_POOL = "fleet-clones/all"
DONOR_SPACE_POOL = "donor-space/"
"""It has no claims. A queued clone names it while its donor has no room for the redo archive."""

RANDOM_INDEX_ATTEMPTS = 8


def get_clone_pools(recipient: Placement, sender: Placement) -> tuple[str, ...]:
    pools = {FLEET_CLONE_POOL}
    for placement in (recipient, sender):
        pools |= {HOST_CLONE_POOL + placement.host, ZONE_CLONE_POOL + placement.zone}
    return tuple(sorted(pools))


def count_required_claims(record: ClusterRecord) -> Counter[str]:
    """Return the number of claims that `record` needs in each pool."""
    counts: Counter[str] = Counter()
    for instance in record.instances.values():
        if instance.holds_slot:
            counts[SLOT_POOL + instance.placement.host] += 1
        if instance.clone_order and not instance.is_removed:
            sender = record.get_clone_sender(instance) or instance
            counts.update(get_clone_pools(instance.placement, sender.placement))
    return counts


def get_pool(claim: str) -> str:
    return claim[len(CLAIM_PREFIX) : claim.rindex("/")]


class ClaimLedger:
    """The stored claims of every cluster, and those of this controller's transactions in flight."""

    def __init__(self) -> None:
        self._claims_by_holder: dict[str, frozenset[str]] = {}
        # A stale copy of two records can name one claim twice, hence the holder counts.
        self._holder_counts: defaultdict[str, dict[str, int]] = defaultdict(dict)
        self._transaction_holders: set[str] = set()
        """The holders of the form `<cluster>/<transaction>`."""
        self._uncommitted_counts: Counter[str] = Counter()

    def get_uncommitted_counts(self) -> Mapping[str, int]:
        """Return, by pool, the claims that the transactions in flight add."""
        return self._uncommitted_counts

    def list_uncommitted_clusters(self, pool: str) -> list[str]:
        """Return the clusters whose transactions in flight add a claim to `pool`."""
        if not self._uncommitted_counts[pool]:
            return []
        return [
            holder.partition("/")[0]
            for holder in self._transaction_holders
            if pool in map(get_pool, self._claims_by_holder[holder])
        ]

    def get_claims(self, holder: str) -> frozenset[str]:
        return self._claims_by_holder.get(holder, frozenset())

    def count_claims(self, pool: str) -> int:
        return len(self._holder_counts[pool])

    def set_claims(self, holder: str, claims: frozenset[str]) -> set[str]:
        """Replace the claims of `holder`. Return the pools in which a claim became free."""
        previous_claims = self._claims_by_holder.pop(holder, frozenset())
        self._transaction_holders.discard(holder)
        if "/" in holder:
            self._uncommitted_counts.subtract(map(get_pool, previous_claims))
            self._uncommitted_counts.update(map(get_pool, claims))
        if claims:
            self._claims_by_holder[holder] = claims
            if "/" in holder:
                self._transaction_holders.add(holder)
        for claim in claims - previous_claims:
            counts = self._holder_counts[get_pool(claim)]
            counts[claim] = counts.get(claim, 0) + 1
        freed_pools = set()
        for claim in previous_claims - claims:
            counts = self._holder_counts[get_pool(claim)]
            counts[claim] -= 1
            if not counts[claim]:
                del counts[claim]
                freed_pools.add(get_pool(claim))
        return freed_pools

    def choose_claims(
        self, held_claims: frozenset[str], required_counts: Mapping[str, int], get_limit: Callable[[str], int]
    ) -> frozenset[str]:
        """Return claims for `required_counts`, keeping as many of `held_claims` as possible."""
        missing_counts = Counter(required_counts)
        claims = set()
        for claim in sorted(held_claims):
            if missing_counts[pool := get_pool(claim)] > 0:
                missing_counts[pool] -= 1
                claims.add(claim)
        for pool in missing_counts.elements():
            # Admission is the planner's decision. An instance that exists already, such as an adopted
            # one, gets an index above the limit if the pool is full.
            limit = max(1, get_limit(pool))
            random_indexes = (random.randrange(limit) for _ in range(RANDOM_INDEX_ATTEMPTS))
            indexes = itertools.chain(random_indexes, itertools.count())
            candidates = (f"{CLAIM_PREFIX}{pool}/{index}" for index in indexes)
            taken_claims = self._holder_counts[pool]
            claims.add(next(key for key in candidates if key not in taken_claims and key not in claims))
        return frozenset(claims)

    def copy_ledger(self) -> "ClaimLedger":
        ledger = ClaimLedger()
        ledger._claims_by_holder = dict(self._claims_by_holder)
        ledger._holder_counts.update({pool: dict(counts) for pool, counts in self._holder_counts.items()})
        return ledger
