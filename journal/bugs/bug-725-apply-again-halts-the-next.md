# Bug 725: each repeat of `apply --upgrade` halted one more workload

- **Found by:** a tester's script.
- **How it showed:** Three runs with one bad build halted three workloads.
- **Cause:** A workload with the file's build counted as done, whatever its state.
- **Fixed:** No workload gets a program while another that runs it is down.
- **Test:** `test_a_repeat_gives_a_bad_build_to_no_more_workloads`.
