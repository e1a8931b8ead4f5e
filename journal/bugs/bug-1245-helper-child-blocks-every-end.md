# Bug 1245: a helper child's status blocked every end

**Fixed.** No release had it. A tester's script found it.

A server had a child that read a pipe, and exited with 1 at its end. A restart failed and advised `ccr signal TERM`, which was undone as a crash. Only KILL was left.

The fix of bug 1240 took any child's failure for a setback of the last save. But the parent's end caused this one, at each try.

If a child from before the signal exits, or dies of SIGPIPE, its failure now counts as an earlier setback. So a restart still refuses, since that child may have been saving, and TERM ends the program. A child that ccr has refused room, or that crashes, still undoes the signal.
`SaveRecord.AFailedLastChildIsToldApartFromAnOlderOne` shows it.
