# Bug 11102: with 64 MiB parked, every outage held the guest for 125 s

- **Found by:** a model tester.
- **Seen:** 400 uploads waited for a server that had yet to read them. After a power cut nobody was served.
- **Cause:** the guest waited for each peer's whole flight. A peer resends more only once it gets an ACK, and past the cap nothing was parked.
- **Fix:** whatever a window has let in may be parked, and a successor's window covers its peer's flight. At 64 MiB only lending stops.
- **Cost:** parked input has no single cap.
- **Test:** `Windows.AfterAnOutageAnEndIsFoundBehindAStandingWindow`, and the script.
