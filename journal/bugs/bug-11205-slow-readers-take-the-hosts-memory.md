# Bug 11205: unread output at an address took six times its size, outside `--memory`

- **Found by:** a model tester of the limits. With 300 MiB unread, a host of `--memory 256MiB` took 1.9 GiB.
- **Cause:** stored output was a doubling vector, each checkpoint and each save copied it, and its only bound was 1 GiB, whatever the host had.
- **Fix:** [shared pieces](../output-in-pieces.md), saves and loads without copies, and a bound that follows the hosts' free memory.
- **Test:** `MemoryBudget.ClientsOutputGetsWhatImagesAndOtherWorkloadsLeave`, `Successor.LeavesABroadcastInItsStreamForAWhileIfTheRecordsAreFull`, and the script.
- **Cost:** on a host with little free memory, slow clients are reset before `--client-buffer`. The script's are.
