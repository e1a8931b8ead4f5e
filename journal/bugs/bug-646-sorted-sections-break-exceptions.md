# Bug 646: `--sort-section=alignment` broke a guest's exceptions

- **Found by:** a tester's script. The first `throw` aborted.
- **Cause:** GCC's static programs find their frames between two marks, which sorting moves.
- **Fix:** Guests are linked with `--eh-frame-hdr`.
- **Tests:** `test_each_link_line_outlives_a_failover`.
