import pytest
import zstandard

from ackctl.sim.pages import PAGE_SIZE, create_pages, update_pages

SIZE = 100 * PAGE_SIZE + 5


@pytest.mark.parametrize("ratio", [1, 3, 10])
def test_data_shrinks_by_its_ratio(ratio):
    content = create_pages(SIZE, ratio)
    assert len(content) == SIZE
    assert SIZE / len(zstandard.compress(content, 1)) == pytest.approx(ratio, rel=0.05)


@pytest.mark.parametrize(("new_count", "changed_count"), [(0, 0), (7, 7), (10_000, 25)])
def test_each_transaction_changes_one_page_of_a_quarter(tmp_path, new_count, changed_count):
    path = tmp_path / "bulk"
    path.write_bytes(create_pages(SIZE, 3))
    update_pages(path, 20)
    old = path.read_bytes()

    update_pages(path, 20 + new_count)

    new, pages = path.read_bytes(), [slice(start, start + PAGE_SIZE) for start in range(0, SIZE, PAGE_SIZE)]
    assert len(new) == SIZE and sum(old[page] != new[page] for page in pages) == changed_count
