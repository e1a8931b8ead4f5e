# Bug 209: a primary that came back from a cut reset the clients of healthy gateways

- **Found by:** a model tester's check of the clients' record, with a primary that was cut off for 7 s while etcd was down.
- **Cause:** its own cut counted as the gateways' silence. It retired them as soon as its replicas answered, which was before their next dial.
- **Fix:** time in which the primary hears no replica on another host is left out of each gateway's silence, across a restart in place too.
- **Tried:** retiring nobody until 3 s after such a cut. A model tester found that a crash forgot that, and that a replica which kept stalling kept a dead gateway for ever.
  The deadline for which a restored primary waits does not move, or it would never go on if its witness died meanwhile.
- **Tests:** `APrimaryThatWasCutOffItselfGivesThemTimeToReturn`, `ThatTimeOutlastsACrashOfTheGuest` and `ShortCutsOfThePrimaryKeepNoDeadOneAlive` in `TwoGateways`. The first was seen to fail with no fix, and the others with that try.
- **Cost:** after such a cut, or the loss of both replicas, a dead gateway's connections close up to 5 s later.
