# A recovery dropped two pending checks

**Found by** a review of the code (a model), and confirmed by the tests below.

**How it showed.** A replica that had not served yet lost the check of its settings, and a creation that needed `--create` lost
that requirement in a restore.

**Cause.** The rebuild left `needs_settings_check` at its default, and the restore replaced the whole mode.

**Fix.** Every copy that is not found serving needs the check, and the restored mode keeps `needs_confirmation`.

**Cost.** A replica that the recovery did not reach is withheld if its settings differ, although it may have served before.

**Test.** `tests/controller/test_restored_state.py`
