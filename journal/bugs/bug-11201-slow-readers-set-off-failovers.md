# Bug 11201: clients that were behind at an address set off one failover after another

- **Found by:** a model tester of the limits. Seven clients were 50 MiB behind each, and a witness died: 2 to 5 failovers followed.
- **Cause:** each checkpoint for a resync or a renewal copied all stored output on the primary's own thread, and so did each successor, which also summed all of it.
- **Fix:** a record's bytes are [shared pieces](../output-in-pieces.md). A successor checks the first 4 MiB at once, and each other piece before it sends it.
- **Test:** `PieceRun.ACopySharesItsBytes`, `Successor.SendsNoStoredByteThatHasChanged`, and the script. Its disks grew from 1,500 MB to 6 GB, since bug 11203's fix resets those clients on the smaller ones.
- **Cost:** stored output that has changed in a standby's memory may now cost that one client its connection, where the standby refused the takeover.
