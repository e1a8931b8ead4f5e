# Bug 11704: a host that masquerades served no new client

- **Found by:** a model tester.
- **Seen:** after a failover only inherited connections went on.
- **Cause:** conntrack never saw the SYN, so it took the flow for an outgoing one, and translated it.
- **Fix:** that of bug 10104.
- **Cost:** as there.
- **Test:** `SharedHost.ItsRulesAndTranslationsStopNoClient`.
