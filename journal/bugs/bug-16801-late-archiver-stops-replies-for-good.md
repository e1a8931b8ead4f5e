# Bug 16801: an archiver that returns late does not end the wait for it (open)

| | |
|---|---|
| Found by | `test_an_absent_archiver_is_named_when_it_holds_replies_and_gets_no_gap`, which failed on a starved machine. With 28 copies at once it failed 12 times, and 11 with fcc7bf55 |
| How it showed | Three hosts have disks of 160 MB, which fill with log for an absent archiver. If that takes some seconds to return, replies stay held though it is back. Nothing is lost |
| Cause | Witnesses that wait for the archive are judged to have "stopped storing epochs", and lag. A third is filled, and fails too. Then every host has "another copy". Why none reopens is not traced |
| Fix | None yet |
| Test | `tests/open_bugs/bug_16801_late_archiver_stops_replies_for_good.py` |
