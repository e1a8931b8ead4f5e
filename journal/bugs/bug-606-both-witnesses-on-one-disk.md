# Bug 606: both witnesses can lie on one disk

**Open.** A tester's script showed it: placement goes by hosts, and cannot tell that two share a file system.

[An unfinished fix](../attempts/shared-disk.patch) passes its scenarios in the simulator. Its one run on a cluster failed as the hosts started, and the mend for that has not been run. `tests/open_bugs` shows the bug.
