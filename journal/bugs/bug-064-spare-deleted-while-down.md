# Bug 64: an old copy deleted itself while its workload was down

- **Found by:** a model tester of the record and its hosts.
- **Showed:** A replaced witness returned after the recorded copies had died, and deleted the last copy.
- **Cause:** A record that names three copies was taken for protection. It stays so for ever once its primary is dead.
- **Fix:** `host::Custody` decides, on the recorded primary's word that it releases with its witness ([deleting.md](../deleting.md)). That covered folders only, and a dropped standby still went by the record alone. Every whole replica now asks.
- **Test:** `test_a_spare_outlasts_a_recorded_witness_that_is_damaged` in `tests/system/test_keeping.py`, and `test_a_spare_in_memory_outlasts_the_recorded_copies` in `tests/system/test_custody.py`.
- **Cost:** One read of etcd and one request before a whole copy closes.
