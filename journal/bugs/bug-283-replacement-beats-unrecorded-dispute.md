# Bug 283: a replacement beat an unrecorded dispute

- **Found by:** a model reader of the fix for bug 282.
- **Cause:** if `verify` found the primary outvoted while etcd was away, a drain's swap went first once etcd was back. It put a copy of the primary in the place of a replica with the other state.
- **Fix:** the primary changes no replica until it has recorded the dispute, which then ends the replacement. A swap that was already under way may still apply.
- **Test:** `Outvoted.NorOneWhoseSuccessorWaitedForEtcd` fails without the fix. It was not tried on a cluster.
- **Cost:** one more swap before a failed replica is dropped, in that state only.
