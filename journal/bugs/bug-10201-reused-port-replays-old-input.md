# Bug 10201: a switchover fed an old connection's bytes into a new one

- **Found by:** a model tester.
- **Seen:** a client uploaded, reconnected from the same port, and the workload moved within 2 s. The guest got up to 236 KB twice.
- **Cause:** kept segments were matched to a gate by ports alone, and the successor overwrote any ACK within 64 MiB of its own number.
- **Fix:** a kept segment records its connection's first number. A successor takes a late copy only if it acknowledges this connection's output, and a new connection's numbers begin beyond those of its ports' last. A recalled SYN displaces no record ([whose-segment.md](../whose-segment.md)).
- **Cost:** a client that reconnects from the same port during a takeover may wait for its second SYN.
- **Test:** `Identity.AConnectionGetsNoneOfTheSegmentsThatItsPortsHadBefore`, and `Scenario.ARecalledSynTakesNoPortsFromALaterConnection`.
