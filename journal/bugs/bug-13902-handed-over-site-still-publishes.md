# Bug 13902: a site that had been handed over went on publishing beside the new one

- **Found by:** a model tester.
- **How it showed:** a hand-over said "halted" with 12,000 datagrams queued, and most arrived after the new site's first.
- **Cause:** a suspended primary keeps its lease, which was all that a datagram needed.
- **Fix:** the primary names its last epoch to a hand-over only once its backlog has left. It drops what waits for a destination that takes nothing, and all that waits once its host knows of another site's claim. Events count both. To end the licence at the halt would have dropped the last epochs' datagrams in every hand-over.
- **A wrong guess:** the first version trusted that a socket which had been full for 250 ms was stuck. On crowded cores the primary's own stall looked the same, and cost 1,890 datagrams. Now it must have refused again.
- **Cost:** a hand-over lasts as long as its backlog. After 30 s it fails with that reason, and must be run again.
- **Test:** `test_a_hand_over_lets_them_leave_first`. None covers the drop at a claim.
