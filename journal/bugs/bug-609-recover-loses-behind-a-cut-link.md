# Bug 609: force lost replies that its dry run called safe, behind a cut link

A tester's script cut the old witness's host off from the stopgap log's. The dry run said "nothing lost", and after the real run a client that was told 504 got 4.

The dry run dialled nobody. With [one plan](../one-plan-and-a-fence.md) it fetches and checks every entry, and both runs refuse if it cannot. So they do for a running host that is silent, or whose copy is stuck.

`test_a_log_that_cannot_be_fetched_or_read_stops_both_runs` shows it.
