# Bug 10203: any machine on the segment could read clients' input

- **Found by:** a model tester.
- **Seen:** a stranger read 97 to 100 of 100 requests, by a proof that it computed, or by repeating a frame.
- **Cause:** the key was the workload's id, which readers can see, and a proof never expired.
- **Fix:** the key comes from the cluster's secret, and follows its changes. A keeper sends a challenge, which it takes once, and the proof covers both MACs ([whose-segment.md](../whose-segment.md)).
- **Cost:** one more round trip before a recall. Nothing is recalled between 0.6.0 and a later release, so such a move costs some clients 200 ms.
- **Test:** `Served.ASynIsGivenBackOnlyForAFreshProof`. Only the script shows where the key comes from.
