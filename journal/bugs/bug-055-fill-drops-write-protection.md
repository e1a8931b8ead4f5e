# Bug 55: a standby that was filled while the guest freed memory missed writes as a primary

**Found by** a model tester who followed leads from the code. After a `drain` and a switchover, plain stores to a few pages reached no replica, and one kill lost them under `protected`.

**Cause.** Linux drops a userfaultfd write protection if any mapping maps the page while it is being punched. A fill's threads map pages while the standby's loop punches freed ones, and
a guest of runtime version 1 protected its whole image as soon as it was parked. Version 2 uses `mprotect` until the fill is over, so it had been cured without anyone knowing. Stored programs had not.
The threads that prepare huge pages had the same fault for both versions, on primaries too: they mapped a page to give the collapse its start.

**Fix.** A guest of version 1 is parked only once the fill is over. From then on one thread both maps and punches. The first page of a huge page comes from `fallocate`, which maps nothing.

**Not done.** Populating only claimed pages leaves a gap: a read fault in the loop maps neighbours that a fill's thread may be punching. A lock would make the loop wait for threads of low priority.

**Tests.** `test_old_guests.py`, on a program that 0.3.2 linked; `Fill.AStandbyTracksPagesThatWereMappedAndPunchedAtOnce`, which fails if a zone is split before the fill; `HugePageTest.ItsFirstPageIsAllocatedWithoutBeingMapped`.

**Cost.** A standby of a version 1 guest warms its mappings after the fill and not during it, so `protected` comes that much later.
