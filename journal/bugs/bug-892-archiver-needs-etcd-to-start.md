# Bug 892: an archiver that starts while etcd is down sees no claim

- **Found by:** a tester, by reading. It is what is left of bug 709.
- **How it shows:** after a forced take-over, the old workload goes on confirming writes.
- **Cause:** an archiver finds a workload's hosts only through etcd.
- **Open.** No fix has been tried. The log's header could name the primary and the standby.
- **Test:** `tests/open_bugs/bug_892_archiver_needs_etcd_to_start.py`.
