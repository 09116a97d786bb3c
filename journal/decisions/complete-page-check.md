# A page check that admits no damaged clone

Most pages are now [checked in the stream](page-codec.md#the-check-in-the-stream), by these rules.

**Problem.** The check accepted a zeroed page whose descriptor page had changed since the clone's checkpoint, every unlinked zeroed page of the system tablespace, and every page whose master key is on a key server.
Reading it again showed more: it skipped a file with a damaged first page, the later files of the system tablespace, a truncated file's missing pages, and an intact page at the wrong offset.

**Why the files alone cannot decide.** An allocated, empty page is healthy if the redo log initializes it, or if it belongs to an index build, which writes no redo. Its bytes and its descriptor are then the same as after damage.

| Option | Result |
|---|---|
| Search the redo log | Built earlier, and [undone](../bugs/clones/index-build-fails-clone.md): it failed 4 of about 14 clones during index builds. |
| Excuse each index with an empty root | Not built. The page stage reads from the buffer pool, so a root can be full while its last leaves are unwritten. |
| Ask the donor for the page later | Not built. The donor can rewrite the page from its memory, while the clone's stays zeroed. |
| Let recovery decide | Chosen. InnoDB itself applies the redo log and drops unfinished indexes. |

**Decision.** Before recovery, a checksum mismatch fails the attempt, and so does an uninitialized page that was allocated by the checkpoint, unless a root in its file is empty or newer.
Each other uninitialized page is saved in `run/deferred-pages.json`. After recovery, and before the first status, it must have its own number and space ID, or be free. Only a page's initialization writes that number,
so redo applied to a zeroed page does not hide the damage. A failure makes the copy `wiped`. This replaces the rule about neighbors, which needed 8 bytes for each page.

**Keys.** The page stage of a clone sends each tablespace's key in the clear, over TLS. A second clone that reconnects and reports its file stage as received gets them without copying a file.
The check asks the donor only for keys that the local keyring lacks. A key counts if its checksum equals that in the file's key record, which a rotation of the master key does not change.
A tablespace without a key, because the donor is busy or gone or has dropped it, is checked after recovery with the keys of the copy's own server.

**Wrong guesses.** The system tablespace was thought to have allocated pages that are never written. New directories of 8.4 and 9.x have none.
An idle server was expected to reach a checkpoint, but one that was polled for it kept 32 dirty pages for 10 minutes. The agent therefore sets the limits of dirty pages to 0 during a longer check.

**Costs and limits.** The fetch relies on undocumented behavior, and briefly takes the donor's only clone slot. Damage that is found after recovery costs a whole new clone.
The tests hide a keyring file from the check, because the community builds have no client of a key server. Memory is excluded from core dumps, but not locked against swapping.
No checksum shows an intact but outdated page, or damage in a page that was written with `innodb_checksum_algorithm = none`. Those need [row verification](row-verification.md).

**Tests.** `tests/mysql/test_deferred_pages.py` and `tests/mysql/test_page_formats.py`.
