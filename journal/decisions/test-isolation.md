# Tests that fail only for their own reason

**Problem.** One test that fails in a few runs refuses a whole change. A review found four ways in which a result could depend on something else than the test's subject.

| Cause | Change | Rejected |
|---|---|---|
| A wait that timed out raised `AssertionError`, which an expected failure accepted. Nine markers accepted any exception. | Waits raise `WaitTimeoutError`. Each marker names its exception, and a fixture's failure never counts. | |
| Relays and servers outlive their agents, and so outlived their tests. | `tmp_path` kills each process whose working directory or argument is in it. | A subreaper changes who reaps the servers. A marker in the environment misses relays, which come from one fork server for all tests of a worker. |
| All tests of a worker shared a loopback address, and each fleet drew one of 254 subnets. With 24 fleets at once, a shared subnet is the normal case. | An address or subnet is reserved by a bound UDP socket. | A larger random range only lowers the probability. |
| Half a second without completion counted as proof of a blocked operation, which load can give. | The server must also show the waiting commit or statement. | Dropping the half second: a wrong release needs time to show. |

The first change exposed one of 77 expected failures: it failed with an `EngineError`, which was its real symptom. None had relied on a timeout.

**Order.** Only test functions of 60 s or more go first. Sorting all of them would start MySQL in every worker at once ([the schedules](test-suite-duration.md#schedules)).

**Not done.** The agent still reads the real clock, so its decisions are not tested on virtual time.
