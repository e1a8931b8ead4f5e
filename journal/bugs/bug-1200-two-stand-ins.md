# Bug 1200: with two stand-ins, force went on while the old history could still serve

- **Found by:** a model tester.
- **Trigger:** two of five notaries are only cut off, and get empty stand-ins. Two others promise, and the fifth is away with the first two.
- **Cause:** a stand-in counted as a notary that has restarted. "Any four of five" allows for one signer that forgets, so the two real disks and the fifth were a quorum that had never promised.
  A stand-in also says that its copies are gone, and the fence took that as a reason not to stop the real witness in its reach.
- **Fix:** with two or more stand-ins, every notary must promise. The fence stops a copy in sync whenever it reaches one.
- **Tests:** `NotarisedRecovery.Bug1200*`, `test_force_frees_a_primary_that_waits_for_a_quorum`.
- **Cost:** three destroyed hosts take three stand-ins. [Bug 301](bug-301-forced-recovery-forgotten.md) has what happens if all three disks return.
