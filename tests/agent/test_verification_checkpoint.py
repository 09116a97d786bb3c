"""A comparison covers every table although DDL renames, replaces or drops tables while it runs."""

import msgspec

from ackctl.agent.verification.checkpoint import MAX_PASS_COUNT, Checkpoint
from ackctl.engines.row_hasher import Key, KeyRange, Table, TableEntry
from ackctl.protocol.verification import Difference, VerificationState


def create_entry(name, created_at="1", index=""):
    return TableEntry(Table("app", name, index), size=100, row_count=10, created_at=created_at)


def begin_pass(checkpoint, *entries):
    checkpoint.begin_pass(list(entries), [])
    return [chunk.entry for chunk in checkpoint.chunks]


def compare_chunks(checkpoint):
    for chunk in list(checkpoint.chunks):
        checkpoint.remove_chunk(chunk)


def start_comparison(*entries):
    checkpoint = Checkpoint.create("db-2", "", number=1, table_names=())
    begin_pass(checkpoint, *entries)
    return checkpoint


def test_a_table_that_is_only_created_meanwhile_needs_no_further_pass():
    checkpoint = start_comparison(create_entry("a"))
    compare_chunks(checkpoint)
    assert begin_pass(checkpoint, create_entry("a"), create_entry("new")) == []
    assert (checkpoint.report.state, checkpoint.remaining_size) == (VerificationState.EQUAL, 0)


def test_exchanged_tables_are_compared_again():
    checkpoint = start_comparison(create_entry("a", "1"), create_entry("b", "2"), create_entry("c"))
    compare_chunks(checkpoint)
    exchanged = [create_entry("a", "2"), create_entry("b", "1")]
    assert begin_pass(checkpoint, *exchanged, create_entry("c")) == exchanged


def test_a_table_that_had_another_name_during_its_turn_is_compared_later():
    checkpoint = start_comparison(create_entry("a"))
    checkpoint.remove_missing_chunk(checkpoint.chunks[0])
    assert begin_pass(checkpoint, create_entry("a")) == [create_entry("a")]


def test_endless_creations_and_drops_do_not_prevent_a_result():
    checkpoint = start_comparison(create_entry("0"))
    for number in range(1, MAX_PASS_COUNT + 1):
        assert checkpoint.report.state is VerificationState.RUNNING
        compare_chunks(checkpoint)
        begin_pass(checkpoint, create_entry(str(number)))
    assert checkpoint.report.state is VerificationState.EQUAL


def test_a_stored_checkpoint_has_the_chunks_that_are_being_compared():
    checkpoint, key = start_comparison(create_entry("a")), Key(("5",), "5")
    checkpoint.split_chunk(checkpoint.chunks[0], key, 30)
    stored = msgspec.json.decode(msgspec.json.encode(checkpoint), type=Checkpoint)
    assert [(chunk.key_range, chunk.size) for chunk in stored.chunks] == [
        (KeyRange(None, key), 30),
        (KeyRange(key, None), 70),
    ]
    stored.restart_table(stored.chunks[1])
    assert [chunk.key_range for chunk in stored.chunks] == [KeyRange()]


def test_an_index_waits_for_its_rows_and_is_skipped_if_they_differ():
    checkpoint = start_comparison(create_entry("a", index="i"), create_entry("a"))
    rows = checkpoint.find_free_chunk(set())
    assert rows.entry == create_entry("a")
    assert checkpoint.find_free_chunk({rows}) is None
    checkpoint.add_difference(rows, Difference(table="app.a", reference="db-1"))
    assert begin_pass(checkpoint, create_entry("a", "2")) == []
    assert checkpoint.report.state is VerificationState.DIFFERENT
