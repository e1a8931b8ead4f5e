# Bug 188: `recover` called a live workload deleted, and advised destroying it

- **Found by:** a model tester of the operator's tools, by reading.
- **Cause:** one host of its primary or standby that did not remember it was enough, though that one may have been wiped or renamed.
- **Fix:** all that answer must have forgotten it. Otherwise the operator chooses between the namesakes.
- **Test:** `Rivals.OneWipedHostDoesNotMakeAWorkloadLookDeleted`.
- **Cost:** none.
