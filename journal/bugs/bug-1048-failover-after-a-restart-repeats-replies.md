# Bug 1048: a failover after a restart repeated replies

**Fixed.** No release has it: it came with the fix of bug 625. A tester found it.

## What happened

A server with clients was restarted by `upgrade --restart`. At the next change of primary, however much later, clients got their last replies again.

The new replicas were seeded with streams that held what the old program sent as it ended, if only its closes. They then got that output again as entries. So their streams were longer than the primary's, and a gateway's offset pointed too far back in them.

That output was also kept as one piece. Over 4 MiB of it fitted in no entry, and the restart failed.

## The fix

The seed and the entries take one checkpoint, from before the ending, as their border. The output keeps the pieces in which the guest published it. This costs nothing.
`test_its_last_words_come_once_and_shift_no_later_reply` shows both. No earlier test had a client between a restart and a failover, and `verify` compares only memory.
