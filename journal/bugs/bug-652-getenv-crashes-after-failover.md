# Bug 652: `getenv` crashed after a failover

- **Found by:** a tester's script. A guest with `ccr_on_load_roots` called `localtime`, and went `down`.
- **Cause:** libc copies `GLIBC_TUNABLES` as it starts, to a new mapping if the program ends on a page. `environ` pointed there.
- **Fix:** The host no longer sets it: its filter fails `rseq` instead. Under a host of 0.5.0 the runtime drops the copy. An image that has such a pointer keeps it until `ccr upgrade`.
- **Tests:** `test_each_link_line_outlives_a_failover`.
