from tests.support.schedule import interleave_groups


def test_groups_alternate_by_duration_and_start_with_their_longest_items():
    seconds = {"a1": 10, "a2": 10, "a3": 60, "b1": 1, "b2": 1, "b3": 1, "b4": 1, "b5": 1}
    result = interleave_groups(list(seconds), lambda name: name[0], seconds.get)
    assert result == ["b1", "b2", "a3", "b3", "b4", "a1", "b5", "a2"]
