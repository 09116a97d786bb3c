# `apply` gave impossible advice for an expired authority

**Found by** an independent test of the operator's tools, as a lead (a model).

**Symptom.** It refused the new files and asked for a bundle with both authorities, which it refuses too.

**Cause.** The refusal is right: a restarted replica could not verify the running primary. No rolling restart can replace expired files.

**Fix.** The error names the way that needs no restart: overwrite the files, and let `rotate-passwords` reload them.

**Test.** `tests/takeover/test_expired_authority.py` follows that advice with a replica that is cut off.
