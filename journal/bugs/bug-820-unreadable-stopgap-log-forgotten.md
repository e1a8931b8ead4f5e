# Bug 820: a stopgap log that could not be read at a start was forgotten

A tester saw it in the code. The host logged one warning, so force went on without that log, and said nothing of it.

The host now tries again every 5 s, `ccr status --hosts` names the file, and force refuses meanwhile. The same holds for a folder that cannot be listed.

`test_a_log_that_cannot_be_fetched_or_read_stops_both_runs` shows it.
