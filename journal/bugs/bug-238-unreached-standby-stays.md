# Bug 238: a standby that no gateway reached was never moved

- **Found by:** a model reader of the fix for [bug 35](bug-035-no-gateway-reaches-any-copy.md).
- **Cause:** the search for a host that gateways reach ended at the takeover. The next standby went to the deposed primary's host, and the workload stayed `unprotected` beside a host that would have done.
- **Fix:** the same search also moves a standby that a gateway of the primary has missed for 8 s.
- **Test:** `test_a_standby_moves_to_a_host_that_the_gateways_reach` fails without the fix.
- **Cost:** a resync for each try, at doubling intervals. The move back undid it: [bug 278](bug-278-standby-moves-back-out-of-reach.md).
