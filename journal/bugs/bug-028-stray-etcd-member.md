# Bug 28: hosts followed one wiped member of etcd

- **Found by:** earlier checks.
- **Cause:** any member's answer counted.
- **Fix:** a process follows the cluster that most members report ([stray-etcd.md](../stray-etcd.md)).
- **Test:** `test_a_stray_member_is_ignored_and_named`.
- **Cost:** an etcd of one member must be listed alone.
