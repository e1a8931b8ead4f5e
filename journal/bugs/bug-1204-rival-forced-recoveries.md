# Bug 1204: of two forced recoveries that did not see each other, a wrong clock let the earlier win

- **Found by:** reading [the design](../recovery-with-notaries.md#what-force-takes). The fence had narrowed it: the first command had to die before it told the old notaries, and etcd had to lose its record.
- **Cause:** the forced record was sealed by its new notaries alone, and the promises that the old ones held did not name it.
- **Fix:** it is sealed by the old notaries, like any other record, with each stand-in in its seat. The quorum of a later fence meets one of its signers. That recovery must then fence the new notaries too, and draws a higher id.
- **Not chosen:** to put the new id into the promise. That orders the two, but leaves the first one serving.
- **Test:** `NotarisedRecovery.Bug1204*`.
- **Cost:** stand-ins must run until the command has ended.
