# Bug 1803: a primary whose large packets are lost keeps its role

No reply is lost or wrong.

Heartbeats are small, so the replicas hear the primary, and it may not drop the last of them. No client had a reply for the 60 s that the script waits.

`Release::is_stuck` asks whether a replica is heard, and not whether one has taken an entry.

- **Fix:** a primary calls itself stuck once two hosts answer and get no entry, for 2 s and the next entry's time at 0.5 Mbit/s. A strained path never counts, so a short link still only slows the guest.
- **Why two hosts:** if a lone replica's own path had the hole, each successor would give way in turn, before it had filled another. A failed resync counts as the second.
- **Not built:** replicas could say how many bytes have arrived, which tells a hole from a slow link exactly. But a host of the last release closes a link over a longer `Ack`.
- **Test:** `Hole.APrimaryWhoseLargePacketsAreLostGivesWay`.
