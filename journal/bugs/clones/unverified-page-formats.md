# A clone copied damage in several page formats

**Found by** the author of [the page check](clone-spreads-damaged-page.md) and a review of it (models), and reproduced on MySQL 8.4.

**Symptom.** The check accepted an overwritten page of a table with `COMPRESSION` or with `innodb_checksum_algorithm = innodb`, any page with one damaged
checksum field, and a zeroed descriptor page.

**Cause.** It neither decompressed a page nor computed the legacy checksum, and took two different fields for that checksum. A zeroed descriptor page describes only free pages.

**Fix.** It decrypts and decompresses zlib and LZ4 pages. The legacy hash is a loop over each byte, so NumPy runs each step on up to 64 MiB of pages. A descriptor page below the
free limit must not be empty, unless the first page has changed since the checkpoint.

**Cost.** The dependency `lz4`. The check of a clone of about 320 MB took 1.5 s with legacy checksums and 0.3 s with CRC-32. Four such clones under updates, on 8.4 and 9.x, had no false alarm.

**Zeroed pages without a link.** If the descriptor page has changed since the checkpoint, only the redo log shows whether recovery fills such a page.
A search of that log was built and [undone](index-build-fails-clone.md), because it failed healthy clones.

**Header version 1.** The encrypted length of such a compressed page depends on the writer's file system, so the check tries each block size. The available build of 8.0.19 wrote no compressed page.
The test builds its pages from the layout in MySQL's source, and 8.4 read both kinds without an error.

**What remains.** Those zeroed pages, any zeroed page without a link in the system tablespace, and pages whose master key is on a key server. The checksum covers the clear text, and only the server gets that key.
`CHECK TABLE` was tried in its place, on 8.4 with one changed bit in an encrypted table. It reported `OK` for a page of a large value, and the server aborted at an index page.
A fix would have to read every column after the first start and take a crash for its result, without telling that from other crashes. [Row verification](../../decisions/row-verification.md) now does that, and tells the crashes apart by the thread in the error log.

**Test.** `tests/mysql/test_page_formats.py` and `tests/mysql/test_damaged_rows.py`.

**Later.** [A later decision](../../decisions/complete-page-check.md) closes what remained.
