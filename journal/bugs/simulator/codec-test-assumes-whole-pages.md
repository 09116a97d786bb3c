# A test of the clone codec assumed that no read ends within a page

**Found by** a run of the test suite.

**How it showed.** The link carried 634,719 bytes, fewer than the 39 pages that differed. The restored stream was correct.

**Cause.** A read ends after `FILL_TIMEOUT`, which under load can be within a page. The codec compares each part by itself, and
correctly omits the equal part of a page that differs in one bit. Blocks of 32,741 bytes reproduce the failure.

**Fix.** The test computes the differing bytes from the actual block boundaries, and also runs with that block size.

**Test.** `test_basis_of_another_cluster_supplies_exactly_its_equal_pages` in `tests/agent/test_clone_codec.py`
