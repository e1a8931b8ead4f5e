# Bug 1208: `status` may show a swap that is not sealed (open)

- **Found by:** [reading](../recovery-with-notaries.md#two-old-suspicions).
- **Cause:** it first asks only the host of the primary in etcd's record. If that is listed and silent, no time is left for those that know the parent. Nothing acts on what it shows.
- **Weighed, and not built:** to ask all hosts of an unsettled record at once. That covers takeovers, but not a primary's own swaps.
- **Test:** `HostsWord.OpenBug1208*` is expected to fail.
