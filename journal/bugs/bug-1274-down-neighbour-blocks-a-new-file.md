# Bug 1274: a workload that was down blocked another's new file

- **Found by:** a tester's script, after the fix of bug 725.
- **How it showed:** Of two workloads with one command line, one was handed over and the other's file changed. `apply --upgrade` refused the whole plan.
- **Cause:** The guard against spreading a bad build compared programs and arguments, even if neither was to change. It also took a hand-over for a failure.
- **Fixed:** If only files change, it looks only at workloads with those files. It leaves out one that is merely handed over.
- **Test:** `test_a_neighbour_that_is_handed_over_blocks_no_new_file`.
