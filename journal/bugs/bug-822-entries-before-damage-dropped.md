# Bug 822: force lost the sound entries before a damaged one in a stopgap log

A tester saw it in the code. If the damage came after the host's start, the host dropped the frame that it was filling, and never tried another host's log.

A host that meets damage now lists that workload's logs anew, and the command plans again from the true list.

`test_force_takes_the_entries_before_a_damaged_one` shows it.
