# Bug 724: a failover set the lag back to zero

- **Found by:** a tester's script, `archive-lag-restarts-at-failover`.
- **How it showed:** 25 s after the archiver died, a failover made the lag 0.0 s.
- **Cause:** A host counted an unknown lag from the first question.
- **Fixed:** A lag that nobody knows is late. Archivers tell the standby's host too, so an ordinary failover keeps it.
- **Test:** `Health.AHostCountsOnFromTheLastReportAndIsLateWithoutAny`.
