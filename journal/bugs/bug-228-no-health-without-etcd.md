# Bug 228: a host that started while etcd was down served neither `/health` nor metrics

- **Found by:** a model tester of the operator's tools.
- **Cause:** its exporter started after its registration, so `CcrProcessDown` fired in place of `CcrEtcdUnreachable`.
- **Fix:** the exporter starts first. A gateway in that state serves no client, so its 503 is right, and the manual now says so.
- **Test:** In `tests/ops/test_configuration.py`, `test_a_host_that_waits_for_etcd_says_so_to_its_monitor` was seen to fail without the fix.
- **Cost:** none.
