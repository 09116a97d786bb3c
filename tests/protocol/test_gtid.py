"""GTID sets against plain sets of (origin, number)."""

import operator
from itertools import pairwise

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ackctl.protocol import gtid
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

UUID = "3e11fa47-71ca-11e1-9e33-c80aa9429562"
ORIGINS = ("a", "a-1", "a:tag", "a:other_tag", "ab", UUID, *(f"b{index}" for index in range(4)))
MAX_NUMBER = 30

seeded = settings(derandomize=True, database=None, deadline=None, max_examples=300)
intervals = st.builds(
    lambda origin, first, length: (origin, first, first + length),
    st.sampled_from(ORIGINS),
    st.integers(1, MAX_NUMBER),
    st.integers(0, 6),
)
interval_lists = st.lists(intervals, max_size=16)


def expand_intervals(triples):
    return {(origin, number) for origin, first, last in triples for number in range(first, last + 1)}


def assert_represents(gtid_set, expected):
    assert expand_intervals(gtid_set.iterate_intervals()) == expected
    assert (len(gtid_set), bool(gtid_set)) == (len(expected), bool(expected))
    origins = [origin for origin, _ in gtid_set.entries]
    assert origins == sorted(set(origins))
    for _, spans in gtid_set.entries:
        assert spans
        assert all(first <= last for first, last in spans)
        assert all(left[1] + 1 < right[0] for left, right in pairwise(spans))


@seeded
@given(interval_lists, interval_lists)
def test_operators_match_plain_sets(left_intervals, right_intervals):
    left, right = GtidSet.from_intervals(left_intervals), GtidSet.from_intervals(right_intervals)
    plain_left, plain_right = expand_intervals(left_intervals), expand_intervals(right_intervals)
    for operation in (operator.or_, operator.sub, operator.and_):
        assert_represents(operation(left, right), operation(plain_left, plain_right))
    assert (left <= right) == (plain_left <= plain_right)
    assert left.count_lead(right) == len(plain_left) - len(plain_right)
    assert (left == right) == (plain_left == plain_right)


@seeded
@given(interval_lists, intervals)
def test_subset_is_decided_by_a_single_transaction(triples, extra):
    origin, number, _ = extra
    gtid_set, single = GtidSet.from_intervals(triples), GtidSet.from_intervals([(origin, number, number)])
    is_contained = (origin, number) in expand_intervals(triples)
    assert ((origin, number) in gtid_set) == is_contained
    assert (gtid_set | single <= gtid_set) == is_contained
    assert (gtid_set <= gtid_set - single) != is_contained
    assert gtid_set - single <= gtid_set <= gtid_set | single


@seeded
@given(interval_lists)
def test_equal_sets_have_one_representation(triples):
    gtid_set = GtidSet.from_intervals(triples)
    singles = GtidSet.from_intervals((origin, number, number) for origin, number in expand_intervals(triples))
    assert (gtid_set, hash(gtid_set), str(gtid_set)) == (singles, hash(singles), str(singles))


@seeded
@given(interval_lists)
def test_text_and_wire_formats_round_trip(triples):
    gtid_set = GtidSet.from_intervals(triples)
    assert GtidSet.parse(str(gtid_set)) == gtid_set
    assert GtidSet.parse(str(gtid_set).upper().replace(",", ",\n")) == gtid_set
    for codec in (msgspec.json, msgspec.msgpack):
        assert codec.decode(codec.encode(gtid_set), type=GtidSet) == gtid_set


@seeded
@given(interval_lists)
def test_exclude_uuid_removes_its_tags_but_no_longer_uuid(triples):
    expected = {item for item in expand_intervals(triples) if item[0].partition(":")[0] != "a"}
    gtid_set = GtidSet.from_intervals(triples)
    assert_represents(gtid_set.exclude_uuid("a"), expected)
    assert_represents(gtid_set.select_uuid("a"), expand_intervals(triples) - expected)


@seeded
@given(interval_lists, st.sampled_from(["", "a", "a:", "a-1", "b", "b2", "c"]))
def test_select_prefix_matches_plain_sets(triples, prefix):
    expected = {item for item in expand_intervals(triples) if item[0].startswith(prefix)}
    assert_represents(GtidSet.from_intervals(triples).select_prefix(prefix), expected)


def test_counting_a_set_changes_neither_its_equality_nor_its_encoding():
    counted, other = GtidSet.parse("a:1-5"), GtidSet.parse("a:1-5")
    assert len(counted) == 5
    assert (counted, hash(counted)) == (other, hash(other))
    assert msgspec.msgpack.encode(counted) == msgspec.msgpack.encode(other)
    assert len(msgspec.structs.replace(counted, entries=())) == 0


def test_tag_applies_to_the_intervals_after_it():
    parsed = GtidSet.parse(f"{UUID}:1-2:5:one:3:two:1-2")
    assert str(parsed) == f"{UUID}:1-2:5,{UUID}:one:3,{UUID}:two:1-2"


def test_cost_does_not_depend_on_interval_length():
    assert str(GtidSet.parse(f"a:1-{2**62}") - GtidSet.parse(f"a:2-{2**62 - 1}")) == f"a:1:{2**62}"


def test_interval_arithmetic_skips_the_origins_that_two_sets_share(monkeypatch):
    history = ",".join(f"old-{index}:1-5" for index in range(2000))
    earlier, calls = GtidSet.parse(f"{history},old-1000a:1-7"), []
    for name in ("_subtract_intervals", "_merge_intervals"):
        function = getattr(gtid, name)
        monkeypatch.setattr(gtid, name, lambda *items, run=function: calls.append(items) or run(*items))
    later = GtidSet.parse(f"{history},old-1000a:1-9,new:1")
    assert str(later - earlier) == "new:1,old-1000a:8-9"
    assert (earlier | later, earlier <= later, later <= earlier) == (later, True, False)
    assert len(calls) < 50


def test_repeated_uuid_is_merged():
    assert str(GtidSet.parse("b:1,a:4-5,a:1-3:tag:2,a:tag:1")) == "a:1-5,a:tag:1-2,b:1"


def test_blank_text_is_the_empty_set():
    assert GtidSet.parse(" \n") == EMPTY_GTID_SET


@pytest.mark.parametrize(
    "text", ["a", "a:", ":1", "a:0", "a:5-3", "a:1-", "a:tag", "a:1:tag", "a:1-2-3:4", "a/b:1"]
)
def test_malformed_text_is_rejected(text):
    with pytest.raises(ValueError, match="invalid"):
        GtidSet.parse(text)
