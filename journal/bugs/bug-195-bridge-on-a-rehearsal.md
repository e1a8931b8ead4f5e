# Bug 195: `recover --force` laid a bridge on the copy of a rehearsal, and destroyed it

- **Found by:** a model that read the code, and then on a cluster in 3 runs of 3. The real witness's folder was gone, and the rehearsal had used the same program and arguments.
- **Cause:** such a copy has the term and index of the real one, and only a different spec told them apart ([bug 154](bug-154-force-runs-rehearsal.md)). But loading lays out the heap anew, so the bridge's
  changes hit other bytes. A check of pages then refused every restore.
- **Fix:** each upgrade, resize or rehearsal gives its spec a random `conversion`. If only a rehearsal's copy is left, `--force` takes it as it is, since it holds the state of that moment, and says so with the command that it runs.
- **Test:** `test_force_lays_no_bridge_on_the_copy_of_a_rehearsal`.
- **Cost:** one more field in the spec, which 0.3.2 ignores.
