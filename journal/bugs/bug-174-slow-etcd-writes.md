# Bug 174: `protected` stood while only etcd's writes were slow

- **Found by:** a model tester, with a relay that delayed writes by 1.3 s.
- **Cause:** three slow answers in a row were needed, but only one look-up in 2 s is a write, and the next quick read cleared the count.
- **Fix:** a trial write that takes 650 ms makes the host's standbys unready until one is quicker. The next is tried at once.
- **Test:** `EtcdWrites.CountAsSlowUntilAQuickOneWhichIsTriedAtOnce`. `ThatSucceedSlowlyGiveAStandbyNoContactInBetween` shows that a standby's host heeds it. Both fail without the fix.
- **Cost:** each daemon keeps one trial write under way while they are slow.
