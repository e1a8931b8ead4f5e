# Bug 1273: a running archiver undoes `--forget`

- **Found by:** a tester's script, after the fix of bug 1269. With the store away, `drain` refused again within 12 s.
- **Cause:** `archive --all` enlists a workload again after each failure.
- **Fix:** None yet. Enlisting only if that job never had was tried, and its cluster test timed out, for a cause that is not known.
- **Tests:** `tests/open_bugs/bug_1273_forget_is_undone.py`, which is expected to fail.
