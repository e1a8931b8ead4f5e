# Bug 173: with etcd lost too, `recover --force` destroyed a primary inside a large epoch

- **Found by:** a model tester of the operator's tools.
- **Cause:** the fix of [62](bug-062-force-deposes-holding-primary.md) spared only a primary whose record etcd still had. Any deposed primary dropped an open epoch, and its image with it.
- **Fix:** a deposed primary ends its epoch before it stops, which came with the fix of bug 57.
- **Test:** that of [bug 58](bug-058-crash-after-large-reply.md) for a deposed primary, which fails without the fix. The finder's script passes too.
- **Cost:** none of its own.
