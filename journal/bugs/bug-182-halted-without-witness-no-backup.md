# Bug 182: a halted workload that had lost its witness could never be backed up

- **Found by:** a model that read the code, and then on a cluster, with the witness lost before the halt and after it.
- **Cause:** a backup reads the witness, and only a running primary replaces one.
- **Fix:** the command first makes a suspended primary, as `drain` and `resize` do, and waits for its new witness.
- **Test:** `test_a_halted_workload_that_lost_its_witness_is_backed_up`.
- **Cost:** such a backup waits for a resync.
