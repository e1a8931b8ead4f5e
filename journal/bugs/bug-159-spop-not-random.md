# Bug 159: SPOP drew a set of the numbers 1 to N in order

- **Found by:** a model tester of the shipped guests.
- **Cause:** the lot was the hash of the count of draws as text, and members have the same hash. Members after a wide gap among the hashes were also favoured.
- **Fix:** the lot comes from a generator of its own, and up to 63 further steps are drawn from there. That is uniform for a set of up to 64, and near it beyond.
- **Test:** `Store.SpopDrawsAtRandom`.
- **Cost:** 32 steps through a tree for each SPOP.
