# Bug 7302: two tests of restores raced a host's tick (in the tests)

Both failed with four clusters on three cores.

- **`test_a_standby_whose_disk_has_died_takes_over_and_fills_new_replicas`** failed in 4 runs of 8 before the fix of bug 6306, and as often after. It waits until `status` names the standby's program as unreadable. If the host had checked that program just before its disk died, the next check came 10 s later, and the standby had moved away by then.
  The spare hosts are now drained until the takeover, so the standby stays.
- **`test_the_last_witness_goes_on_once_its_disk_has_a_little_room`** demanded at once that no host counted a resync. The logs of its failures show none under way, but the first fills had ended under a second before, and a host publishes its entry once a second. It now waits for the count to be 0.
  It failed in 3 runs of 9 after that fix and in none of 8 before. That is not explained, but the fix starts no resync.

Both then passed twelve times under the same load.
