# Bug 612: a host that missed a forced recovery deleted its stopgap log

- **Found by:** a tester's script.
- **How it showed:** a recovery went on at 100 of 300 replies while the standby's host was away. That host returned, and deleted the only copy of the rest.
- **Cause:** every log of an earlier generation counted as obsolete.
- **Fix:** the forced record lists the logs that the recovery saw and outdid. Any other stays, and `ccr status` names its files. The image from which it leads has gone on in the new generation, so the log shows the lost entries, but no command rebuilds their state.
- **Test:** `test_a_log_that_a_forced_recovery_missed_is_kept_and_named`, and `Stopgaps.ALogOutlastsAForcedRecoveryThatDidNotSeeIt`.
