# Bug 11305: a host that is sized as documented keeps nothing for a laggard

- **Found by:** a tester's script.
- **How it showed:** with the primary's host at exactly its guest's `--memory`, each stall of 0.6 s cost a whole new witness.
- **Cause:** loans got half of what the images left of `--memory`, and none of the 128 MiB that the manual asks for beyond it.
- **Fix:** they get half of both, so about 60 MiB on such a host.
- **Tests:** `AHostWhoseImagesFillItStillLends`, and the script in `tests/fixed_bugs`.
