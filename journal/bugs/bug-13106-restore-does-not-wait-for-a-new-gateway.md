# Bug 13106: a restored primary did not wait for a gateway that had had no client

**Found by** a model tester.

**How it showed.** All disks went back to a snapshot. The gateway that remembered a count of 100 greeted 2 s late, and the other's clients were told 1 to 20.

**Cause.** A restore waits for the gateways that have a stream in its checkpoint, and a gateway got one only with its first input.

**Fix.** It gets one as it first greets. A gateway that started after the snapshot is still unknown, and is not waited for.

**Cost.** After an outage, a dead gateway that had no client is waited for too, for up to 5 s.

**Tests.** `GatewayPair.EachHasAStreamFromItsFirstGreetingSoThatARestoreWaitsForIt`. The tester's script is `tests/fixed_bugs/bug_13106_restore_does_not_wait_for_a_new_gateway.py`.
