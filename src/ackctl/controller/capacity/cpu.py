"""Admission of planned clones on machines that are short of CPU (journal/decisions/cpu-pressure.md).

It uses no claims, so controllers that admit clones at the same moment can exceed a machine's limit.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from ackctl.controller.capacity.claims import HOST_CLONE_POOL, ClaimLedger, get_pool
from ackctl.protocol.messages import CpuShortage


class CpuLedger:
    def __init__(self) -> None:
        self._shortages: dict[str, CpuShortage] = {}
        """By the clone pool of a host."""
        self._pools_by_machine: defaultdict[str, set[str]] = defaultdict(set)

    def set_shortage(self, host: str, shortage: CpuShortage | None) -> bool:
        """Return whether `host` may now admit more clones."""
        pool = HOST_CLONE_POOL + host
        if previous := self._shortages.pop(pool, None):
            self._pools_by_machine[previous.machine_id].remove(pool)
        if shortage:
            self._shortages[pool] = shortage
            self._pools_by_machine[shortage.machine_id].add(pool)
        return previous is not None and (
            shortage is None or shortage.max_clone_count > previous.max_clone_count
        )

    def find_exhausted_host(
        self, cluster: str, pools: Iterable[str], ledger: ClaimLedger, admitted_counts: Counter[str]
    ) -> str | None:
        """The clones of `cluster` do not count: a chain costs less than its clones in sequence."""
        for pool in pools:
            if shortage := self._shortages.get(pool):
                machine_pools = self._pools_by_machine[shortage.machine_id]
                count = sum(
                    ledger.count_claims(item) + admitted_counts.get(item, 0) for item in machine_pools
                )
                count -= sum(get_pool(claim) in machine_pools for claim in ledger.get_claims(cluster))
                if count >= shortage.max_clone_count:
                    return pool.removeprefix(HOST_CLONE_POOL)
        return None
