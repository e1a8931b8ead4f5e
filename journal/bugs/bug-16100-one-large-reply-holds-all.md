# Bug 16100: one very large reply holds every client (open)

| | |
|---|---|
| Found by | Trying rule 12's fixes with larger replies |
| How it showed | One callback sent 440 MB. Another client waited 5.5 s, and 16 s on a starved machine |
| Cause | A callback's output is one entry, and later replies are released only after it has reached all replicas. The waits that follow its release are not traced |
| Fix | None yet |
| Test | `tests/open_bugs/bug_16100_one_large_reply_holds_all.py` |
