# Bug 460: an archive's lag was as old as its archiver's last report

- **Found by:** the black box's `archive-loses-power`, in two runs of five.
- **How it showed:** It read the lag, cut the archive's power, and restored. The archive lacked 61 and 143 replies that were older than that lag.
- **Cause:** The host repeated the last report for up to 3 s. The archiver also took a witness with nothing more to give for one that had all, though it hears of a release late.
- **Fixed:** The host always counts on, from before the report was made. The archiver asks the primary what it has released, and vouches for that time once the log has reached it. It reports after each object.
- **Test:** `Health.AHostCountsOnFromTheLastReportAndIsLateWithoutAny`, `Health.AWitnessThatIsBehindItsPrimaryIsNoMeasure`, and `tests/ops/archive_soak`, which restores copies of the store amid faults.
