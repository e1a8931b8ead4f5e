# Bug 603: force lost replies that its dry run called safe, on a full disk

A tester's script left 20 MiB on the old witness's disk. The dry run said "nothing lost". After the real run, a client that was told 248 got 37.

The real run could not store the stopgap logs, turned that failure into text, and went on to force. [One plan](../one-plan-and-a-fence.md) now serves both runs, and a step that fails ends the command, with the disk's own error.

`test_a_full_disk_costs_no_log_and_a_log_may_be_longer_than_the_room` shows it.
