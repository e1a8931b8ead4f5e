# Bug 729: a new standby took the only host for a restore

- **How it showed:** a primary's host and the standby host died together, and the workload stayed `down` beside a spare host.
- **Fix:** [eviction](../eviction.md).
- **Test:** `Eviction.*` and `test_a_restore_evicts_the_standby_that_took_the_spare_host`.
