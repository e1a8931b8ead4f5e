# Bug 60: `recover` deposed a healthy primary that only it could not reach

- **Found by:** a model tester of the operator's tools.
- **Cause:** it took a host's silence for a death, and struck silent replicas.
- **Fix:** it refuses while a host of the record is listed in etcd and does not answer, and keeps silent replicas recorded. At first `--force` refused for any such host,
  which failed `test_force_keeps_the_newer_copies_that_it_did_not_see`. It now passes over a witness, whose folder is kept.
- **Test:** `HostsWord.RecoverDeposesNoPrimaryThatOnlyItCannotReach`, and `Recovery.ASilentWitnessStaysInTheRecord`.
- **Cost:** `recover` waits up to 8 s for a dead host's entry to lapse.
