# Bug 13601: the loser of two `set --address` stopped its clients for 5 s

**Found by** a model tester.

**How it showed.** Two workloads were given one address at once. The loser held its clients for 5.1 s, and blamed etcd.

**Cause.** Its swap met the other's claim, and the primary tried it again until the limit.

**Fix.** That refusal ends the succession, with its own words. Since bug 13607 the command mostly meets the claim first.

**Cost.** None.

**Tests.** `Upgrade.EndsAtOnceIfAnotherWorkloadHasItsAddress`. The tester's script is `tests/fixed_bugs/bug_13601_losing_set_address_stops_its_clients.py`.
