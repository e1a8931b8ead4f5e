# Bug 10202: an urgent byte became ordinary input

- **Found by:** a model tester.
- **Seen:** `SET price 100` with an urgent `9` amid it stored 100 through a gateway, and 1090 at an address.
- **Cause:** the filter cleared the URG flag, and nothing took that byte out.
- **Fix:** the filter notes its number, and the connection leaves it out. The record's first number of the peer moves on by one, so the format is unchanged ([whose-segment.md](../whose-segment.md)).
- **Cost:** 64 more bytes for each gate, or 4 MiB for each copy of a workload with an address.
- **Test:** `Identity.AnUrgentByteIsNoInput`. It replaces `Served.AnUrgentByteKeepsItsPlace`, which pinned the bug.
