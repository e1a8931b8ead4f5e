# Bug 198: the 65th crashing connection could bring back the first

- **Found by:** a model's reading of the code.
- **Cause:** the record kept the last 64, and aborts could share an epoch with the next crash, which undid them.
- **Fix:** after a crash each abort has an epoch of its own, and none leaves the record before the guest has consumed it.
- **Test:** `Crashes.ManyCulpritsPushOutNoneThatTheGuestHasYetToHearOf`, which fails without either half of the fix. Without both, `test_a_dead_gateways_fatal_closes_end_and_leave_little_in_etcd`
  counted 349 crashes for 110 connections in one of its two cases.
- **Cost:** none.
