# Bug 311: a guest outruns a replica that stepped aside as its link collapsed

- **Found by:** the black-box `short-alone-standby`, `short-alone-witness` and `short-beside-idle-standby`, in the runs in which the replica steps aside. Behind 3 Mbit/s the standby lagged for all 8 s, and what it lacked grew from 1.3 to 4.3 MB.
  The state is `unprotected` meanwhile, and no reply is lost.
- **Cause:** a link that collapses looks like a cut for 10 ms. The throttle for laggards forgives any burst beyond 40 ms of the link, and the guest writes far more than that between two pauses.
  It could, since input was fed to it in turns only while an awaited replica was behind a short link.
- **Fix:** it is fed in turns for such a laggard too. In the one run since in which the standby stepped aside, its backlog fell steadily from 749 to 97 KB in 5 s.
- **Tried:** awaiting the replica again once a late echo has shown the queue. Its backlog then shrank, but clients heard nothing for 7.2 s.
- **Test:** `CollapsedLink.ABacklogOfInputDoesNotOutrunOneThatHasSteppedAside`, and the judge's "a short link throttles".
- **Left:** such a replica lags until its backlog has crossed. It now [seldom steps aside](../link-sharing.md#a-collapse-is-no-cut) in the first place.
