# Bug 11703: a host that checks sources by mark was deaf

- **Found by:** a model tester.
- **Seen:** with `src_valid_mark=1` a successor served nobody, under `protected`.
- **Cause:** table 3271 called every address local, and so the client's too.
- **Fix:** it has only the workloads' addresses. 0.6.0's default route goes where the kernel shows that it does harm ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** none.
- **Test:** `SharedHost.ItsRulesAndTranslationsStopNoClient`.
