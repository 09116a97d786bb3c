# One drain ended the mass-failure hold of other hosts

**Found by** an independent test of the commands (a model).

**How it showed.** Three hosts failed. After a `drain` of one, the instances of the other two were rebuilt at once.

**Cause.** The size of the outage was counted again at each query, without the hosts that had since been drained or had
returned.

**Fix.** A host is assigned to a mass failure when the outage begins.

**Cost.** The last hosts of an outage wait for `mass_failure_grace` even if the others return. A new `mass_failure_hosts`
does not end a hold. The assignment is in memory, so `drain` asks the host's agent and stores whether it had failed. A restarted controller counts such a host
until it is retired or uncordoned, which can delay the rebuilds of a later, smaller outage.

**Test.** `tests/controller/test_resources.py`
