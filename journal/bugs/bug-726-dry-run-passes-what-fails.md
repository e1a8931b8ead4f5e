# Bug 726: a dry run passed what then failed

- **Found by:** a tester's script.
- **How it showed:** `apply --prune` deleted a workload, and then found its successor's host misspelt. `set --memory --dry-run` passed a size below the heap's use.
- **Cause:** Hosts were first looked at as each workload started, and sizes by the guest.
- **Fixed:** `apply` first checks that each new workload would fit the hosts if they were empty. `set` compares the size with the heap's use. Only the guest knows its highest page, so a size between those two is still refused only by the real run, which changes nothing.
- **Test:** `test_a_misspelt_host_or_too_little_memory_fails_a_dry_run`.
