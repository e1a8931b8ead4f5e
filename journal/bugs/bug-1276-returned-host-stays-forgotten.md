# Bug 1276: a forgotten host that returns stays forgotten

- **Found by:** a tester's script, after the fix of bug 616. After the next loss of etcd, `create` did not miss that host.
- **Cause:** A host introduces itself only if its own list lacks it.
- **Fix:** None yet. It should introduce itself at every start, in `meet_listed_hosts`.
- **Tests:** `tests/open_bugs/bug_1276_returned_host_stays_forgotten.py`, which is expected to fail.
