# Bug 11109: one costly client delays all the others for as long as it sends

- **Found by:** a model tester.
- **How it showed:** one connection pipelined requests of two bytes that each write 1 MB. Another got 19 replies in 32 s, not 3,000, and waited 2 s for each.
- **Cause:** only output counted as a cost. The connection's window grew with its own backlog, and what has entered the stream cannot be overtaken.
- **Fix:** backlogs pass in turns of equal time, with about 120 ms of work under way. [Pricing input](../pricing-input.md) has the design, and what is left.
- **What is left:** the others still wait once, as the costly client begins. The script passed seven runs of eight, all on a crowded machine. In the other, beside two other clusters, the modest client waited 31 s. The likely cause is the first 4 KiB, which are trusted, and are 2,048 of these requests. That run was not traced. In the others the first wait was 8 to 22 s, and later ones mostly 0.3 to 0.7 s.
- **Test:** `Backlogs.Bug11109ACostlyClientKeepsTheGuestBusyAndAModestOneHardlyWaits`, the script, and `bench/overload --case one`.
