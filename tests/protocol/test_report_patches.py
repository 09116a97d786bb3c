"""A decoder restores exactly the reports that its encoder was given."""

import random

import msgspec
import pytest

from ackctl.protocol.gtid import MIN_LARGE_ENTRY_COUNT, GtidSet
from ackctl.protocol.messages import Report
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.report_patches import ReportDecoder, ReportEncoder

FIELDS = ("held_set", "applied_set", "purged_set", "barrier_set")


def create_observation(instance="pay-1", state=InstanceState.RUNNING, **gtid_sets):
    return Observation(cluster="pay", instance=instance, state=state, **gtid_sets)


def create_history(last_number):
    return GtidSet.from_intervals([*((f"u{index}", 1, 9) for index in range(2000)), ("u7", 1, last_number)])


def decode_frame(decoder, frame):
    return decoder.apply_patches(msgspec.msgpack.decode(frame, type=Report))


def encode_frame(encoder, report):
    return msgspec.msgpack.encode(encoder.extract_patches(report))


def create_random_set(generator):
    """Sets of equal length often have different origins, and lengths lie on both sides of the threshold."""
    length = generator.choice([0, MIN_LARGE_ENTRY_COUNT - 1, *[MIN_LARGE_ENTRY_COUNT] * 5, 19])
    starts = {f"u{index}": generator.choice([1, 1, 1, 3]) for index in generator.sample(range(19), length)}
    return GtidSet.from_intervals((origin, first, 5) for origin, first in starts.items())


@pytest.mark.parametrize("seed", range(5))
def test_random_reports_are_restored(seed):
    generator, encoder, decoder = random.Random(seed), ReportEncoder(), ReportDecoder()
    patched_count = 0
    for _ in range(200):
        report = Report(
            tuple(
                create_observation(
                    instance,
                    generator.choice([InstanceState.RUNNING] * 9 + [InstanceState.DELETED]),
                    **{field: create_random_set(generator) for field in FIELDS if generator.random() < 0.9},
                )
                for instance in generator.sample(["pay-1", "pay-2", "pay-3"], generator.randrange(4))
            )
        )
        frame = encode_frame(encoder, report)
        patched_count += bool(msgspec.msgpack.decode(frame, type=Report).gtid_patches)
        assert decode_frame(decoder, frame) == report
    assert patched_count > 50


def test_new_transactions_send_only_their_origin():
    encoder = ReportEncoder()
    first, second = (
        encoder.extract_patches(Report((create_observation(held_set=create_history(last_number)),)))
        for last_number in (10, 11)
    )
    assert (first.observations[0].held_set, first.gtid_patches) == (create_history(10), {})
    assert not second.observations[0].held_set
    assert list(second.gtid_patches["pay-1"]["held_set"].values()) == [("u7", ((1, 11),))]


@pytest.mark.parametrize(
    "patches", [{"applied_set": {}}, {"state": {}}, *({"held_set": {i: ("u", ())}} for i in (-1, 2000))]
)
def test_patch_without_a_base_is_refused(patches):
    decoder = ReportDecoder()
    decoder.apply_patches(Report((create_observation(held_set=create_history(10)),)))
    with pytest.raises(msgspec.ValidationError, match="instance=pay-1 does not fit"):
        decoder.apply_patches(Report((create_observation(),), gtid_patches={"pay-1": patches}))
