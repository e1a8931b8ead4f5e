# Bug 156: a switchover lost the guest's last lines from `ccr logs`

- **Found by:** a model developer, when `test_the_log_outlives_the_primary` failed once in a full run.
- **Cause:** lines go to the standby's host every 100 ms, and a primary that had handed over sent no more.
- **Fix:** a switchover sends them first. A piece that arrives twice, or late, takes nothing away.
- **Test:** `test_a_switchover_loses_no_line_of_the_log`, and `GuestLogs.ALatePieceTakesNothingAwayButAnotherHistoryReplaces`.
- **Cost:** one request before a switchover.
