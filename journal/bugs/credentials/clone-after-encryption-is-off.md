# Every clone failed after encryption was turned off

**Found by** an independent test of clones and encryption (a model).

**Symptom.** Each clone failed at its end with "Failed to Encrypt Key", although no table was encrypted.

**Cause.** The donor still sends the keys of its undo tablespaces, which the dictionary shows as not encrypted. The recipient had no keyring.

**Fix.** A recipient asks its donor's agent for master keys, and gets a keyring if there are any.

**Cost.** One request for each clone.

**Tests.** `tests/mysql/test_clone_encryption.py`.
