"""Collects the members' answers to the source's offers."""

import asyncio
import math
from collections.abc import Mapping
from dataclasses import dataclass, field

from ackctl.relay.messages import MemberReport


@dataclass
class PendingOffer:
    common_pages: asyncio.Future[frozenset[int]]
    answers: dict[str, frozenset[int]] = field(default_factory=dict)
    expires_at: float = math.inf


class OfferTracker:
    """A member that is late lacks every page until it has caught up. The chain then sees its backlog."""

    def __init__(self, answer_timeout: float) -> None:
        self.is_delta_possible = False
        self._answer_timeout = answer_timeout
        self._offers: dict[int, PendingOffer] = {}
        self._resume_offset = 0
        """No offer is made until every member has consumed the link's stream up to here."""

    def add_offer(self, block_offset: int) -> asyncio.Future[frozenset[int]]:
        """The result is the indexes of the pages that every member holds."""
        offer = self._offers[block_offset] = PendingOffer(asyncio.get_running_loop().create_future())
        return offer.common_pages

    def add_answers(self, report: MemberReport, now: float) -> None:
        for block_offset, pages in report.answers.items():
            if offer := self._offers.get(block_offset):
                offer.answers[report.member] = pages
                offer.expires_at = min(offer.expires_at, now + self._answer_timeout)

    def resolve_offers(self, reports: Mapping[str, MemberReport], end_offset: int, now: float) -> None:
        """`reports` has the last report of every member, and `end_offset` is the end of the link's stream."""
        is_late = False
        for block_offset, offer in list(self._offers.items()):
            if reports.keys() <= offer.answers.keys() and reports:
                pages = frozenset.intersection(*(offer.answers[name] for name in reports))
            elif is_late := is_late or now >= offer.expires_at:
                pages, self._resume_offset = frozenset(), end_offset
            else:
                continue
            del self._offers[block_offset]
            if not offer.common_pages.cancelled():
                offer.common_pages.set_result(pages)
        self.is_delta_possible = all(
            report.has_basis and report.consumed_offset >= self._resume_offset for report in reports.values()
        )
