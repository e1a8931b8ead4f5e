# Bug 276: two ports that can never work were taken for passing faults

- **Found by:** a model tester of the operator's tools, as a lead.
- **Cause:** `--metrics 0.0.0.0:P` beside `--listen IP:P` passed the check for equal addresses, and failed later with "the port is already in use". An etcd port of 0 gave "cannot reach etcd". A unit would try either for ever.
- **Fix:** both are wrong calls, which name the cause and exit with 2.
- **Test:** two cases of `test_settings_that_can_never_work_stop_the_unit`, which fail without the fix.
- **Cost:** none.
