# Bug 13605: no port served if etcd failed during `set --port`

**Found by** a model tester.

**How it showed.** etcd stopped just after the swap. The old port was closed, and clients of the new one were reset.

**Cause.** Gateways followed etcd at once, and the primary admits only by its own record, which it could no longer read.

**Fix.** A gateway keeps the sealed record's ports open beside the listed ones, while it reaches the primary and no other workload's record wants them. A client on an unknown port makes the primary look up its record.

**Cost.** The old port closes only once the primary knows, and `set --port` waits for that.

**Tests.** `PortsTest.TheOldPortStaysOpenUntilThePrimaryKnowsOfTheNewOne`. The tester's script is `tests/fixed_bugs/bug_13605_etcd_fails_in_set_port_and_no_port_serves.py`.
