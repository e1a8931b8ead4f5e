# Bug 735: a host without `--memory` took more than its cgroup allows

- **Found by:** a model tester's script. A host with a limit of 256 MiB took a standby of 512.
- **Cause:** The default was the machine's memory.
- **Fix:** It is the lesser of that and the cgroup's limit.
- **Tests:** `test_a_hosts_memory_follows_its_cgroup`.
