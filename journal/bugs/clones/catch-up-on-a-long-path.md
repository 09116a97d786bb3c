# A catch-up over a long round trip never ended

**Found by** the work on [the catch-up](../../decisions/catch-up.md) (a model).

**Cause.** The proxy's largest window of 192 KiB permits 3.9 MB/s at 50 ms, which is less than the log of a busy cluster.

**Fix.** Above 4 ms the largest window grows with the round trip, and the kernel sizes the buffer. Through a TUN device with a round trip of 50 ms, the proxy
passed 3.5 MB/s before and 33.5 MB/s after, in one run of 4 s each.

**Cost.** A longer queue on such a path is possible. `net.ipv4.tcp_rmem` still bounds the window.

**Test.** `tests/agent/test_catch_up.py`.
