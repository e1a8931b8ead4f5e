# Bug 253: a primary that was cut off with a replica reset healthy gateways' clients

- **Found by:** a model tester of the fix for [209](bug-209-returning-primary-resets-clients.md), who cut off two hosts for 7 s while etcd was down.
- **Cause:** the cut counted as the gateways' silence, because the primary still heard one replica. It retired them as soon as the other was back, before their next dial.
- **Fix:** time in which any awaited replica is silent is left out too. No output is released then.
- **Test:** `TwoGateways.SoDoesOneThatWasCutOffWithAReplica` fails without the fix.
- **Cost:** a dead gateway's connections close later by as long as a silent replica has held output, up to 5 s.
