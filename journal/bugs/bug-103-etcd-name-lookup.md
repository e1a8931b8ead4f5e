# Bug 103: a silent name server delayed a failover

- **Found by:** a model tester of faults in the field.
- **Cause:** each new connection to etcd looked its name up, and abandoning a request waited for that.
- **Fix:** names are refreshed in the background, and a connection uses the last answer.
- **Test:** `EtcdNames.AreResolvedAheadOfTheNextConnection`.
- **Cost:** one lookup in 2 s for each name that is in use.
