# Bug 696: a gateway's take-over paused for the square of its clients

- **Found by:** a tester, on a real cluster.
- **Seen:** 0.05, 0.12 and 0.35 s for 3,700, 7,400 and 14,800 idle clients of one workload.
- **Cause:** the estate's version was worked out for each client, by a scan of all clients.
- **Fix:** it is worked out once. The pause's limit still starts when the estates are written. Starting it earlier would make take-overs fail on a busy machine.
- **Test:** `Estate.ManyClientsAreWrittenAboutAsFastAsTheyAreRead`.
- **Cost:** none.
