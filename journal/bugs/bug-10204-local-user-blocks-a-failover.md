# Bug 10204: any local user could keep a host from serving an address

- **Found by:** a model tester.
- **Seen:** the user `nobody` bound an abstract Unix socket. The state stayed `protected`, and no successor could serve.
- **Cause:** that name was the filter's lock, and takes no permission.
- **Fix:** the lock is a TCP socket that only CAP_NET_ADMIN can make. The old name counts only beside a filter of 0.6.0's ([a-gate-that-fails-closed.md](../a-gate-that-fails-closed.md)).
- **Cost:** a line in `ss` for each filter.
- **Test:** `SharedHost.NoLocalNameKeepsASuccessorFromItsAddress`.
