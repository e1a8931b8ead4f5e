# 430. A host chose between copies that differ

After `ccr verify` has found that the copies differ, a switchover is the operator's way to choose the standby's state, and it discards the primary's.
Two switchovers that a host begins by itself took the same path: that of a starved primary, and that of `ccr host --take-over`. A review of the first found it, before any release.

Each other caller had a check of its own. Now all that a host begins go through `Requests::hand_primary_on`, which looks on the primary's own thread, so a stale record cannot mislead it.
`test_one_whose_copies_differ_leaves_the_choice_to_the_operator` guards it.
