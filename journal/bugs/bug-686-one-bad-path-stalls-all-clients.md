# Bug 686: one gateway's bad path stalled the clients of all

- **Found by:** a tester, on a real cluster.
- **Seen:** the path to one gateway lost full-sized packets, and a client there asked for 20 MiB. A client of the other gateway then waited 2 s at a time, without end.
- **Cause:** the guest paused while any gateway that was heard had 16 MiB unconfirmed. Keepalives and Hellos are small, so this one was heard.
- **Fix:** after 100 ms the guest goes on, if another gateway has had clients and keeps up. The slow one's output is spilled, and its input waits for as long as the guest would have. Beyond 256 MiB the guest pauses as before, and a gateway that then confirms nothing for 5 s is retired. Two ideas failed on paper. Retiring every gateway at that bound would let one large reply reset all its clients. Holding input until the backlog is small would starve it under a timer that outruns the path.
- **Test:** `SlowGateway.*`.
- **Cost:** the copies may keep 256 MiB for a slow gateway, in place of 16. One that is further behind, and still takes output, sets the pace for everybody.
