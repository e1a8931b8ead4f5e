# Bug 10205: a client with an unsent urgent byte lost its connection at a switchover

- **Found by:** a model tester.
- **Seen:** it heard nothing for a minute, and was then reset.
- **Cause:** the URG flag also marked recalled segments, which count as no answer. Linux sets it on every segment until that byte has left.
- **Fix:** the mark is a reserved bit of the header ([whose-segment.md](../whose-segment.md)).
- **Cost:** none.
- **Test:** `Identity.APeerWithAnUnsentUrgentByteIsHeard`.
