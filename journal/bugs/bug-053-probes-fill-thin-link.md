# Bug 53: probes of paths filled a link of 2 Mbit/s

- **Found by:** earlier checks, in code that was never released.
- **Cause and fix:** see [failover-paths.md](../failover-paths.md#probes-filled-a-thin-link). Thin paths now share one pace at each host.
- **Test:** `tests/net/tally_test.cpp`, and `short-shared-2mbit-*` in the black-box check.
- **Cost:** a thin path is seen to be wide again later.
