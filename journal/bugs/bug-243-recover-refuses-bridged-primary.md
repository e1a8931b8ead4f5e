# Bug 243: after etcd was lost, plain `recover` refused a running primary with a bridge and no standby

- **Found by:** a model tester who checked clients' records.
- **Cause:** a safe recovery needed a whole replica, or a bridge that its host reports. A bridge is not reported while its primary writes it, and the primary itself did not count.
- **Fix:** once the record is known to be the last, such a primary is recorded as the standby, and takes over again. The bridge stays in the record.
- **Tried:** on paper, counting any running primary. A bridge on another host can go on without it, and only the lapsed witness would know.
- **Test:** `test_plain_recover_goes_on_from_a_primary_that_writes_a_bridge` fails without the fix, with and without the lapsed witness.
- **Cost:** none.
