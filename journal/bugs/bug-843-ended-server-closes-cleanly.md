# Bug 843: clients that an ended server had never accepted read an orderly end

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A server closed each connection once it had stored its batch. In a restart, clients read that receipt for batches that it had never seen.

The end of a program closed all connections alike.

## The fix

As on Linux, those are reset that were not accepted, have unread input, or come later. So are all of a halted program, when it is restarted, and those of any guest after `upgrade --close-connections` or past its limit.
`Clients.ThoseThatAnEndedProgramHasNotHeardOutAreReset` shows it.
