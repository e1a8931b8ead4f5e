# Bug 880: `--keep` removed a good base for a damaged one

- **Found by:** a tester, by reading.
- **How it showed:** In a unit test, a flipped bit in the next base's part did not stop the pruning.
- **Cause:** It only listed the parts.
- **Fixed:** It reads the base that is to stay, and the log that makes it exact, before an older one goes.
- **Test:** `Health.PruningKeepsABaseWhileAPartOfTheNextIsDamaged`.
