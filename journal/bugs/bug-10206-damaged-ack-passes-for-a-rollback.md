# Bug 10206: one damaged ACK reset its client, and was reported as a rollback

- **Found by:** a model tester.
- **Seen:** with a tenth of the packets damaged, a switchover reset 11 to 15 of 200 clients.
- **Cause:** the filter runs before the kernel tests a checksum, and believed the first number that it saw. By reading, a damaged ACK could also pass for that of our FIN.
- **Fix:** the filter tests the checksum of each segment from which it may conclude something. A peer is ahead only if it repeats its number in answer to a probe ([whose-segment.md](../whose-segment.md)).
- **Cost:** a checksum in software during handshakes, takeovers and closes, unless the card has tested it. A true rollback shows one round trip later.
- **Test:** `Identity.ADamagedOrLoneAckProvesNoRollback`, and `GateTest.APeerIsAheadOnlyIfItSaysSoAgainToAProbe`.
