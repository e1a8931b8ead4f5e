# Bug 259: four more settings that could never work did not exit with 2

- **Found by:** a model tester of the operator's tools.
- **Cause:** bug 229's checks missed a malformed IPv6 address, an advertised port 0, one address for `listen` and `metrics`, and an etcd port over 65535.
- **Fix:** they are checked with the flags.
- **Test:** their cases of `test_settings_that_can_never_work_stop_the_unit` were seen to fail without the fix.
- **Cost:** none.
