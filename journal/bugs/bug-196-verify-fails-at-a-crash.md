# Bug 196: `verify` failed when the guest crashed under it

- **Found by:** a model that read the code, and then on a cluster in 2 runs of 25.
- **Cause:** it starts again only if the record has changed, and it looked before the restart had swapped that.
- **Fix:** after a failed request it gives the record 3 s to change.
- **Test:** `test_verify_starts_again_after_a_crash_of_the_guest`.
- **Cost:** a `verify` that cannot begin fails 3 s later.
