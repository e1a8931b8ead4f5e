# Bug 121: a standby that was far behind in applying was `protected`

- **Found by:** a model tester of the clients' record.
- **Cause:** a standby acknowledges on receipt, and applies later. That backlog was bounded at 32 MiB of compressed entries, which can be minutes of work. A takeover applies it all first, and took 8 to 19 s.
- **Fix:** the standby also withholds credit while its oldest waiting entry is 100 ms old, so the guest is slowed to its pace. At 500 ms it is not ready, and says that it is behind. A copy that is being filled keeps only the bound in bytes.
  An estimate of the work, from the count of entries and their mean cost, was not built: one stall spoils the mean, and `protected` would flap.
- **Test:** `StandbyBacklog.IsBoundedByItsAgeOnceTheCopyIsFilled`, and `test_a_standby_that_was_short_of_cpu_takes_over_in_time`. The first fails without the bound. The second failed once the report was taken out too, with a pause of 1.3 s, but that depends on the machine's load.
- **Cost:** a standby that is short of CPU now delays replies, where it used to fall behind unseen.
