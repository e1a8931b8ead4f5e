# Bug 10313: a killed `set --port` left the old port claimed

**Found by** a model tester.

**How it showed.** Run again, it said that it was done, and `create` was still refused that port.

**Cause.** Only a command that changed the ports freed any.

**Fix.** Such a claim is void. And `set --port` waits for the gateways, and sweeps, also if the record has its ports already. See [Claims follow the record](../claims-follow-the-record.md).

**Cost.** None.

**Tests.** `NotaryClient.ClaimsAreWrittenWithTheRecordAndCountOnlyWhileItHasThem`. The tester's script is `tests/fixed_bugs/bug_10313_killed_set_port_keeps_the_old_port_claimed.py`.
