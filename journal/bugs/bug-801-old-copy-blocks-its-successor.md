# Bug 801: an old copy blocks its own successor

- **Found by:** a tester's script. It came with the fix of [bug 605](bug-605-old-copy-deleted-despite-room.md).
- **How it shows:** only two hosts have room for a witness. One is away until it is dropped, and returns with room for one copy but not for two. The workload stays `unprotected`, and holds replies once its stopgap log is full, until the operator makes room on any host. Nothing is lost.
- **Cause:** the old copy goes only once two witnesses work, and the second is placed only once it has gone. `create` demands room on a third host, but reserves none, and 0.5.0 demanded none.
- **Fix:** such a copy does not count against `--disk`, and [merges its log](../disk-budget.md) if the disk is short. A disk of the size that the manual asks for has room for both images.
- **Test:** `test_an_old_copy_does_not_keep_its_successor_out`.
