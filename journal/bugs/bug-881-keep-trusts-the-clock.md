# Bug 881: `--keep` removed history when the clocks jumped

- **Found by:** a tester, once.
- **How it showed:** With all hosts a year ahead for 7 s, `--keep 30d` removed all before the last base.
- **Cause:** A base's age was the difference of two times of day.
- **Fixed:** The log also has an age, by archivers' monotonic clocks, and a base must be old by both. Time without an archiver does not count, so more may be kept than was asked for.
- **Test:** `Times.ThatJumpAheadPruneNothing`.
