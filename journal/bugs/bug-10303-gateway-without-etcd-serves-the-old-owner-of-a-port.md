# Bug 10303: a gateway without etcd led a port to its former workload

**Found by** a model tester.

**How it showed.** For as long as the cut lasted, writes for one workload were confirmed by another.

**Cause.** The gateway learnt of ports only from etcd, and the primary took whatever it was sent.

**Fix.** The gateway follows the records that the primary sends, and the primary resets a new connection on a port that it lacks. See [Whose port it is](../whose-port-it-is.md).

**Cost.** None beyond bug 10302's.

**Tests.** `GatewayPair.OnlyThePrimarysRecordSaysWhereAPortLeadsAndWhetherItIsOpen`, and the test of bug 10302. The tester's script is `tests/fixed_bugs/bug_10303_gateway_without_etcd_serves_the_old_owner_of_a_port.py`.
