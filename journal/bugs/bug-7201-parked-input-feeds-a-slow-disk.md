# Bug 7201: parked input doubled the log's bytes just when the disk was behind

- **Found by:** a trace of the rack's bad minute. By address a slow disk cost up to three times what it did through gateways. No reply was lost or wrong.
- **Cause:** input that no epoch had consumed within 50 ms was parked, so that it could be acknowledged. That suits a guest that leaves it. But behind a slow disk an epoch stays open for 100 ms, so all input was parked, at about the size of its entries, and the disk fell further behind.
- **Wrong guesses:** the log's threads starve beside boosted ones, a call that waits for the disk on a loop, and compression on short cores.
- **Fix:** parking waits while entries wait for a replica, a reply has been held for 25 ms, or the guest is working through a surge. It still comes after 800 ms, and at once after an outage, where it brings a client's end.
- **Test:** `ABacklogPutsOffParkingButNotUntilTheWindowShuts`. Only the benchmark shows when a primary counts as behind: [parking.md](../parking.md) has the figures.
