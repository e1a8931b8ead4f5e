# Bug 618: a reload overwrote the sound standby

A tester's script showed it. `ccr host --take-over` refused a dispute only for its primaries. It closed a disputed standby, which the damaged primary then filled again.

It now refuses while any copy on the host has a dispute, and looks just before it closes them.

Test: `test_a_reload_of_the_standbys_host_does_not_choose`.
