# HAProxy had no servers after a reload

**Found by** independent tests of the clients and the simulator (models). A reload refused connections for 19 to 59 s without a controller, and for 45 s
with 120 clusters. One host name that did not resolve kept every new member of its cluster out of HAProxy.

**Cause.** One loop asked the controller, resolved names and then assigned slots, so the refill waited for every timeout. It parsed the state of all slots
after each assignment, which is quadratic. A failed lookup discarded the whole cluster's answer.

**Fix.** A thread refreshes the endpoints, and the main loop assigns the last known ones once a second. It verifies all assignments with one read.
An instance whose name does not resolve keeps its last endpoint. Refilling before each request was not enough: a reload during the request would still wait for it.

**Cost.** One more read of HAProxy's state in each pass.

**Tests.** `tests/cli/test_haproxy_refill.py`, with a real HAProxy and 400 backends.
