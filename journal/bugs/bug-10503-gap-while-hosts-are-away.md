# Bug 10503: an archive got a gap for good while the hosts with its log were only away

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** The archiver gave up once a new witness had half its log limit. The hosts returned with whole disks, too late. Until then it had stored nothing, also if the absent host was retired long ago.
- **Cause:** The log has one sequence, so it could only wait or skip.
- **Fix:** It goes on after 3 s, and stores the missing stretch beside the log when its hosts return. See [holes in an archive](../archive-holes.md).
- **Cost:** One more base for each such gap. While a host that may have it is absent, the lag grows, and a hand-over needs `--accept-gap` first.
- **Test:** `GapsSimulation`, `test_a_gap_is_filled_when_the_hosts_of_replaced_witnesses_return`, and the script.
