# Bug 13107: a client that had sent 2 GiB since a takeover held the guest for 125 s

- **Found by:** a model tester.
- **Seen:** after a restart in place the guest waited for an idle client, which "may have left".
- **Cause:** the end of the peer's first segment was kept as a sequence number, and compared gigabytes later.
- **Fix:** it becomes an offset when the peer is heard. The other numbers that a gate gets once are read only until then, or until its socket has caught up.
- **Cost:** none.
- **Test:** `LongLife.APeerThatHasSentGigabytesSinceATakeoverHasNothingToResend`.
