# Bug 846: after a child was killed, writes to freed pages could reach no replica

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A server forked, freed 24 MiB and killed its child, whose process was late to die. After a failover, up to 210 KB of a later buffer were zeros.

As in bug 55, Linux drops a page's write protection if another process maps it while a hole is punched there. The heap gave memory back again as soon as the kill was ordered, and the child was still copying.

## The fix

Each run of pages is protected again after its hole is punched, whoever maps the image. `Fork.PagesStayTrackedThoughAnotherProcessReadsThemAsTheyAreFreed` shows it.
