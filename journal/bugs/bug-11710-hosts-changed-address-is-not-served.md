# Bug 11710: a client whose address came to the primary's machine, or left it, was not served

- **Found by:** a model tester.
- **Seen:** its new connections timed out or were reset.
- **Cause:** the primary read the machine's addresses once.
- **Fix:** that of bug 11709.
- **Cost:** none.
- **Test:** `Proofs.AnAddressFollowsItsDevice`.
