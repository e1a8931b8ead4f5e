# Bug 720: an upgrade is refused while the primary has a newer CPU

- **Found by:** a tester's script.
- **How it shows:** `upgrade` finds no host for a standby, and changes nothing. Move the primary to an older host first.
- **Cause:** An upgrade takes the CPU's features from its host anew.
- **Not chosen:** Keeping the old features was weighed, and not built. The new program may choose its code by this CPU as it starts, and would then crash at a failover, which is worse than a refusal.
- **Fix:** `upgrade` first switches over, if no other host has that CPU and the standby's is older. A rehearsal moves nothing, and says so.
- **Test:** `test_an_upgrade_leaves_the_only_newer_cpu`.
