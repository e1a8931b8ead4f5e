# Bug 11105: overload at an address grew its hosts by gigabytes

- **Found by:** a model tester.
- **Seen:** with 4,500 clients, a host of `--memory 256MiB` took 2.8 GiB.
- **Cause:** each connection could bring 256 KiB, and all of it was read.
- **Fix:** [windows come from one budget](../windows-from-one-budget.md). The primary's host then took 73 MiB, and the largest 446.
- **Cost:** see that page.
- **Test:** `Windows.ABacklogWaitsAtItsPeersWithNothingUnacknowledged`, and the script.
