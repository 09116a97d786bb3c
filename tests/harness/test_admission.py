from tests.support import admission


def test_start_waits_until_the_load_is_below_the_limit(tmp_path):
    (lock_path := tmp_path / "lock").touch()
    loads = iter([9.0, 2.0, 1.0, 5.0])
    admission.wait_for_spare_cpu(lock_path, loads.__next__)
    assert list(loads) == [5.0]


def test_lasting_overload_does_not_stop_a_run(tmp_path, monkeypatch):
    monkeypatch.setattr(admission, "MAX_DELAY", 0.0)
    (lock_path := tmp_path / "lock").touch()
    loads = iter([9.0, 8.0])
    admission.wait_for_spare_cpu(lock_path, loads.__next__)
    assert list(loads) == [8.0]
