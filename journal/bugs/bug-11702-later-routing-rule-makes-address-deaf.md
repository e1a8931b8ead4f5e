# Bug 11702: a routing rule that came after ccr's made the address deaf

- **Found by:** a model tester.
- **Seen:** no client got a reply, under `protected`.
- **Cause:** a rule without a priority goes ahead of all others, and so of ccr's.
- **Fix:** ten times a second the host asks the kernel where a neighbour's packet would go, and puts a rule ahead if it must ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** a netlink request for each address in that time.
- **Test:** `SharedHost.ItsRulesAndTranslationsStopNoClient`.
