# Bug 801: an old copy blocks its own successor (open)

- **Found by:** a tester's script. It came with the fix of [bug 605](bug-605-old-copy-deleted-despite-room.md).
- **How it shows:** only two hosts have room for a witness. One is away until it is dropped, and returns with room for one copy but not for two. The workload stays `unprotected`, and holds replies once its stopgap log is full, until the operator makes room on any host. Nothing is lost.
- **Cause:** the old copy goes only once two witnesses work, and the second is placed only once it has gone. `create` demands room on a third host, but reserves none, and 0.5.0 demanded none.
- **To fix it:** extend the old copy from the stopgap logs. Where only `--disk` is in the way, it is enough not to count that copy.

[An unfinished fix](../disk-budget.md#how-far-it-was-tested) does the latter. Its own test passed.
