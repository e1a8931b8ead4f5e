# Bug 11303: a fill overruns the spare disk, and its remains keep that full

- **Found by:** a tester's script.
- **How it showed:** a new witness's log outgrew its disk during its fill. Its folder stayed, so no later fill had room, even after the load had ended.
- **Cause:** a store that fails is opened again from its files. This one had no manifest, but it had a record, so it was kept until two other witnesses were in sync.
- **Fix:** its host removes a witness whose store failed before its fill could end. Such a copy has never been in sync.
- **Not fixed:** nothing slows the guest for a fill's room, so under that load each try still fails. That is left with bug 11301.
- **Tests:** the script in `tests/fixed_bugs`. The gate has none.
