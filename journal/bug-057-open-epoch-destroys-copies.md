# Bug 57: one endless callback destroys every copy (open, with 58 and 90)

- **Found by:** a model tester of the core.
- **Cause:** an open epoch has no bound, in pages or in output, and one that has published a chunk is never undone.
- **Tried:** a draft puts an `OpenEpoch` between the guest's chunks and the log. Output waits there until its epoch ends, so an epoch that has only sent can be undone.
  Once an epoch outweighs the image, only its pages are noted, and go whole after the callback. A deposed guest ends its epoch first, and the last whole copy runs no
  callback. It lies on every reply's path and has no tests, so only its checked spills have landed ([72](bug-072-spill-unchecked.md)).
- **Test:** `bug_057`, `bug_058` and `bug_090` in `tests/open_bugs` are expected to fail.
