# A crash in MySQL's dictionary upgrade can destroy that copy (open)

**Found by** a random failure of the test for [an interrupted upgrade](upgrade-of-crashed-files.md), which killed the server as soon as it had recorded the new release.

**Symptom.** Every later start of 9.6, with and without `--upgrade=MINIMAL`, fails with "Data Dictionary initialization failed". The files had been shut down cleanly before the upgrade.
Of 72 kills 0 to 15 ms after the release was recorded, 24 did this, all within the first 2 ms. 22 of them also logged "No data dictionary version number found". No kill caused another failure.

**Cause.** MySQL records the release inside the last transaction of its dictionary upgrade, which also rewrites `mysql.dd_properties`. The next start resurrects that transaction, but
fails to read the table before it would roll it back.

**Not fixed.** The recovery run fails too. The agent would have to save and restore the dictionary, undo and redo files around the first start, which was not tried.
`restart` upgrades one detached replica at a time, so no write is lost. Replace the instance, on a host that still has the primary's release.

**Test.** `test_interrupted_upgrade_is_recovered_before_it_is_repeated[dictionary]` in `tests/conformance/test_mysql_crashed_upgrade.py`, an expected failure that usually passes. Only that error counts as expected.
