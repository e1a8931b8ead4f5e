# Bug 14203: `drain --undo` said that a gateway could not reach a primary

**Found by** `test_a_drained_gateway_keeps_its_clients_and_accepts_no_others`, on crowded cores.

**How it showed.** The command failed, though the gateway connected a moment later.

**Cause.** A drained gateway dials no workload that is new to it, but counted its 3 s of patience from when it had heard of that one.

**Fix.** It counts from when it starts to dial.

**Cost.** None.

**Tests.** `PortsTest.AGatewayThatWasLongDrainedGetsTimeToReachAPrimary`.
