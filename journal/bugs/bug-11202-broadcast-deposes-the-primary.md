# Bug 11202: one broadcast deposed the primary, and each successor in turn

- **Found by:** a model tester of TCP. A guest sent 1 MB to each of 1,000 clients by `ccr_send_many`.
- **Cause:** one turn of the loop delivered all released output, copied it for each receiver, and wrote to every socket. A gateway did the same.
- **Fix:** both keep a multicast once, and deliver and write [a bounded amount in each turn](../output-in-pieces.md).
- **Test:** `Successor.SendsABroadcastInTurnsAndKeepsItOnce`, `Replies.BacklogsShareAMulticastAndKeepItsPlace`, and the script.
