# Bug 11103: after an outage, 64 MiB of backlog deadlocked an address

- **Found by:** a model tester.
- **Seen:** 800 clients that wrote large values had no reply for 110 s after a power cut.
- **Cause:** as in [bug 11102](bug-11102-full-parking-holds-the-guest.md). Only the guest freed parking, and it waited for input that could not be parked.
- **Fix:** the same. While the guest waits, input is also parked after 5 ms, and not 50.
- **Cost:** none.
- **Test:** as for that bug, and the script.
