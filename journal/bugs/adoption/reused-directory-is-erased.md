# A new server in a removed server's data directory was erased

**Found by** an independent test of the operator's tools, as a lead (a model).

**Symptom.** An operator started another server in an adopted `datadir` during the retention. The agent killed it, and the deletion erased its files.
If the directory was missing at the deletion, the link stayed, and any later start of the agent erased what was there by then.

**Cause.** The link alone made every process and file in that directory the instance's.

**Fix.** At the stop, the agent lists each file's inode, size and modification time. From then on it kills no process there. If a tablespace is new or has changed,
it deletes nothing there, keeps the keys, and logs `directory_kept`. Otherwise it spares the files that differ. The fingerprint could not decide this: a copy that was down
has none, and an interrupted deletion or a rotated error log breaks it.

**Reuse before the stop.** While its host's agent was down, the directory could get another server before it was listed. That server was killed and erased (found in a review, by a model).
After its first login the agent now leaves a marker file with a random name. `mysqld --initialize` refuses a directory with that file, but not one with hidden files, which `rm *` spares too.
Inodes could not decide this: a new file can get the old one, and a move to another volume changes them. Without the marker, only the known process counts as the instance's, and the listing is empty.

**Cost.** A restore of the instance's own backup needs the marker again. The data also stays if the former service has started the server since the stop, or the volume was absent at the stop.
A directory that is reused with the marker left in it is protected only by its listing, which a full disk can prevent.

**Tests.** `tests/takeover/test_reused_directory.py`, `tests/agent/test_retained_directory.py`
