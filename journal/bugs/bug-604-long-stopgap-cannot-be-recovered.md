# Bug 604: stopgap logs longer than the witness's disk could never be used

A tester's script kept a witness away until the logs outgrew its disk. Each `recover` filled that disk and failed, and force lost 202 replies.

`Replica::extend` never moved the release mark, so nothing could be merged. It now releases what the notes cover, or everything after a fence. The host merges whenever room gets short, and waits for that.

`test_a_full_disk_costs_no_log_and_a_log_may_be_longer_than_the_room` shows it.
