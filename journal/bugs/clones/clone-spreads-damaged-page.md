# One damaged page reached every new copy

**Found by** an independent test of the core (a model).

**Symptom.** One page was damaged on one replica. After a hardware refresh no member could read the table, and the intact copies were deleted.

**Cause.** MySQL's clone verifies no checksum, and a removal proof compares only GTIDs.

**Fix.** Before the first start, a process with low priority verifies each allocated page of the received files. It decrypts with the recipient's keyring. An empty page is
damaged if it was linked or allocated before the clone's checkpoint. Damage fails the attempt, so the planner tries another donor, and the delta sends only what differs.

| Rejected | Reason |
|---|---|
| `innochecksum` | It has no keys for encrypted pages. |
| `CHECK TABLE` | It runs after the copy is complete, when only a whole new clone can replace it. |
| A check in the relay | The file copy can read a page while it is written. A later stage sends that page again. |

An independent test of the first version (a model) found two faults. Zeroed pages of large values passed, because no index page links them; the LSN of the
extent's descriptor page now dates their allocation. Every clone of a directory from MySQL 8.0.19 failed on a padded page in its former doublewrite area, which is now skipped.

**Cost.** One more read of each clone, which only its priority paces, and the dependency `google-crc32c`. If every donor is damaged, no clone succeeds.

**Limits.** The damaged donor stays a member until an operator replaces it. [Some pages](unverified-page-formats.md) are not verified.

**Tests.** `tests/mysql/test_page_check.py`.

**Later.** Partly superseded by [a later decision](../../decisions/row-verification.md).
