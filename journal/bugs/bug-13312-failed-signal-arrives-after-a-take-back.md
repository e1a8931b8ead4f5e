# Bug 13312: a signal that had failed killed the program at a take-back

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `signal KILL --force` waited behind requests as the workload was handed over, and exited with 1.
- **Cause:** A query stayed in the primary's queue, or the guest's ring, after its caller had given up.
- **Fix:** The host withdraws it. If a halted guest has it already, the primary ends its term, which empties the ring. If a running one has, the error says that it may still arrive.
- **Cost:** One failover of a workload that serves nobody.
- **Test:** `Queries.OneThatIsWithdrawnInTimeNeverReachesTheGuest`, and the script.
