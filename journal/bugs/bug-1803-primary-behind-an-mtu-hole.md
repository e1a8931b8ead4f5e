# Bug 1803: a primary whose large packets are lost keeps its role

**Open.** No reply is lost or wrong.

Heartbeats are small, so the replicas hear the primary, and it may not drop the last of them. No client had a reply for the 60 s that the script waits.

`Release::is_stuck` asks whether a replica is heard, and not whether one has taken an entry.
