# Bug 13206: with a clock that was ahead, one crowd made a flood last for the whole offset

- **Found by:** a model tester.
- **Seen:** in a time namespace a day ahead, every SYN was challenged after 1,024 handshakes at once.
- **Cause:** that of bug 11708. The end of a flood was in the process's clock too.
- **Fix:** both times pass through one conversion.
- **Cost:** none.
- **Test:** `Served.ALeaseHoldsInATimeNamespace` tests that conversion.
