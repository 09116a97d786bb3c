# A clone copies damage in two page formats (open)

**Found by** the author of [the page check](clone-spreads-damaged-page.md) (a model), and now reproduced on MySQL 8.4.

**Symptom.** The check accepts an overwritten page of a table with `COMPRESSION = 'zlib'`, or with `innodb_checksum_algorithm = innodb`.

**Cause.** It neither decompresses a page nor computes the legacy checksum.

**Fixes considered, not built.** The legacy checksum is a loop over each byte, which Python cannot run over 2 TB. Decompression must also handle LZ4 and
encrypted pages, and one false alarm would fail every clone of that cluster.

**Test.** `test_damage_is_found_in_every_page_format` in `tests/conformance/test_mysql_known_issues.py` (`xfail`).
