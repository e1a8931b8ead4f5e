# Bug 381: `protected` beside a lagging witness

**Fixed** before any release had it.

## What happened

In the black box's `laggards-of-a-moment-take-turns-0`, one answer of `ccr status` said `protected`, and listed one witness and one laggard.

The primary had truly been `protected` when it answered. Its record differed from the one read in etcd, so the command went on to ask the other hosts and the notaries.
By then, 57 ms after the standby had rejoined, a witness had stepped aside. The command showed the primary's state with the latest record that it had seen.

## The fix

A primary's report is shown with the record that came in it, and never with another. An earlier fix had covered only the other order, in which etcd's record is the older.
