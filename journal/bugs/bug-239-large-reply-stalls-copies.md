# Bug 239: one large reply stalled a healthy standby until it was dropped

- **Found by:** a model tester of the core, with one callback that sends 1 GiB or more.
- **Cause:** `Replica::apply_through` decoded and spilled all of a released epoch's output in one turn of the copy's loop. With that mended, the same script showed a second stall: a gateway's confirmation freed all of the
  primary's spill files at once, on its thread, and the standby took over. That is the mistake of bug 202 in another place.
- **Fix:** a replica applies 2 MiB of output in a turn. What is released but not yet applied is never dropped for a new primary, slows the primary after 100 ms, and ends `protected` after 500 ms, as pages do.
  Spill files are closed on the disposal thread.
- **Test:** `SpillingStandby.AppliesALargeReplyInManyTurnsAndNeverDropsIt` and `SpillTest.AFileIsClosedOnAnotherThread` each fail without their part. The simulator also passed 2,000 seeds with one entry's output in a turn.
- **Cost:** a spill's room on disk is free a moment later. A takeover still applies what is left in one turn, and output that was kept in spare memory is still freed on the copy's thread.
