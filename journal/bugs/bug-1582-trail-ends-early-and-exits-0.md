# Bug 1582: `ccr replies` printed half the trail, and exited with 0

- **Found by:** a tester's script, `archive-trail-ends-early-and-exits-0`.
- **How it showed:** The archiver died after 100 of 200 replies. `replies --since` printed 100, and said nothing.
- **Cause:** Without `--until`, the archive's end counted as the end of the time that was asked for.
- **Fixed:** That time ends now, and is judged like any other. It is no filter, or a reader whose clock is behind would drop the newest replies.
- **Price:** The command waits for a running archiver, up to 35 s if the workload is idle. A deleted workload's trail needs `--until` to exit with 0.
- **A first miss:** It gave up at once on an archive whose end was overdue, though its archiver had just come back. It now waits until the log has also not grown for 5 s.
- **Tests:** `Times.OfATrailWithNoEndGoUpToNow`, `test_keep_removes_only_what_is_older` and `test_replies_waits_for_an_archiver_that_is_back`.
