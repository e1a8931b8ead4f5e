# Bug 204: while clients kept crashing the guest, a distant gateway got no reply

- **Found by:** a model tester of the fixes for crashes. 0.3.2 does the same.
- **Cause:** each restart drops the gateways' links, and waited only 100 ms for them. At 30 ms, a dial, a greeting and the output take longer, so a near client ended every term first.
- **Fix:** a restart notes the gateways that had no turn. The next term feeds no input until they have resent theirs and confirmed the older output, unless they are silent for 2 s. A gateway confirms a term's first output at once.
  The finder's longest wait fell from 20 s, the whole run, to 0.5 s.
- **Tried:** on paper, keeping the links. A gateway that is nearer to etcd would still learn of the next term first, and drop the output on its way.
  A limit of 2 s on the whole wait still starved a gateway at 450 ms, as a model tester found. It is 3 s.
- **Test:** `Crashes.StarveNoDistantGateway`, seen to fail without the fix, and `TwoGateways.CrashesAwaitOneThatTakesFiveLongRoundTrips`, seen to fail with 2 s.
- **Cost:** from the second crash in a row, near clients wait for five round trips of the far gateway. They wait up to 2 s if a gateway has just died, and 250 ms for one of 0.3.2.
