# mysqld crashed in a test's shutdown

**Found by** a random failure of `test_check_accepts_each_format_and_finds_its_damage` on a busy machine.

**How it showed.** A zeroed page was not reported. The donor had recovered from a crash, so that page was newer than the clone's checkpoint.

**Cause.** The test sent SIGTERM while the driver was connected. After 2 s MySQL 8.4.2 closed the remaining sessions by force, and got SIGSEGV doing so.
The binary has no symbols, so the log's last lines are the only evidence. The agent always disconnects before a shutdown.

**Fix.** Tests shut down through `shut_down_process`, which disconnects first.
