# A clone copied damage in several page formats

**Found by** the author of [the page check](clone-spreads-damaged-page.md) and a review of it (models), and reproduced on MySQL 8.4.

**Symptom.** The check accepted an overwritten page of a table with `COMPRESSION` or with `innodb_checksum_algorithm = innodb`, any page with one damaged
checksum field, and a zeroed descriptor page.

**Cause.** It neither decompressed a page nor computed the legacy checksum, and took two different fields for that checksum. A zeroed descriptor page describes only free pages.

**Fix.** It decrypts and decompresses zlib and LZ4 pages. The legacy hash is a loop over each byte, so NumPy runs each step on up to 64 MiB of pages. A descriptor page below the
free limit must not be empty, unless the first page has changed since the checkpoint.

**Cost.** The dependency `lz4`. The check of a clone of about 320 MB took 1.5 s with legacy checksums and 0.3 s with CRC-32. Four such clones under updates, on 8.4 and 9.x, had no false alarm.

**What remains.**

| Case | Reason |
|---|---|
| A master key on a key server | The checksum covers the clear text. Only the server gets that key, and it starts after the copy counts as complete. |
| A zeroed page without a link, whose descriptor page has changed since the checkpoint | Only the redo log shows whether recovery fills it. A search of that log was not built, since one false alarm would fail every clone. |
| A compressed and encrypted page with header version 1 | Its encrypted length depends on the writer's file system. The tested servers write version 2. |

**Test.** `tests/mysql/test_page_formats.py`, in which the first two cases are expected to fail.
