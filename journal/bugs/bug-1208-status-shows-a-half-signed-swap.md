# Bug 1208: `status` could show a swap that was not sealed

- **Found by:** [reading](../recovery-with-notaries.md#two-old-suspicions).
- **Cause:** it first asks only the host of the primary in etcd's record. If that was listed and silent, no time was left for those that know the parent. Nothing acts on what it shows.
- **Fix:** after such a silence it gives that record's other hosts and notaries 200 ms more.
- **Not chosen:** to ask all hosts of an unsettled record at once. That covers takeovers, but not a primary's own swaps.
- **Test:** `HostsWord.StatusShowsNoHalfSignedSwapThoughItsPrimaryIsSilent`, which was the expected failure.
