# Bug 46: two replicas that stalled alike were kept

- **Found by:** runs at scale.
- **Cause:** a stalling replica was dropped only if the other was well, and a new one was sought only once it was dropped. Requests piled up for 4 to 8 s beside idle hosts.
- **Fix:** if both keep stalling, a new replica is filled first, and they give way to it. With no idle host they stay. The script's longest wait is now 0.9 to 1.0 s.
- **Test:** `Patience.ReplicasThatStallAlikeGiveWayToIdleHosts` and `AreKeptIfNoHostIsIdle`. The second is the old `ReplicasThatStallAlikeAreKept`, which had idle hosts, and so asserted the bug.
  The first fails without the fix.
- **Cost:** resyncs, if the new hosts stall too.
- **Not changed:** a new primary that no gateway reaches keeps an inherited bridge for 5 s. Without that wait some seeds never serve again ([takeovers.md](../takeovers.md)).
