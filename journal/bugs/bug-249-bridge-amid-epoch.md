# Bug 249: a full lapsed witness kept the workload down if its bridge held no epoch's end

- **Found by:** a model tester of the fix for [214](bug-214-full-lapsed-witness.md).
- **Cause:** such a witness is not copied, since the copy might begin amid an epoch. Yet the bridge insisted that it store entries which no restore would use, and its offers kept the failed witness from reopening.
- **Fix:** a bridge that ends no epoch holds nothing that was released, so it sends no entries. After a refusal it leaves the witness alone for 3 s. A full witness restores as usual.
- **Test:** `LongEpochs.AFullWitnessNeedsNothingOfABridgeThatEndsNone` fails without the fix.
- **Cost:** none.
