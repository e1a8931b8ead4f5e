# Bug 279: status said `holding` while replies flowed

- **Found by:** a model tester, who saw it for 1.6 s after etcd was wiped.
- **Cause:** the command called any primary without a record `holding`. The primary holds output only from its next read of etcd, up to 3 s later.
- **Fix:** it shows the primary's own state, and at best `unprotected`. The reason still names `ccr recover`.
- **Test:** `HostsWord.StatusSaysHoldingOnlyOnceThePrimaryKnowsThatItsRecordIsLost` fails without the fix. One try on a cluster did not show it, as the primary read etcd first.
- **Cost:** `status --check` exits with 1 for those seconds, and then with 2.
