# Bug 204: while clients keep crashing the guest, a distant gateway gets no reply

- **Found by:** a model tester of the fixes for crashes. 0.3.2 does the same.
- **Cause:** by reading: each restart drops the gateways' links, and at 30 ms a dial, a greeting and a release take longer than a term lasts.
- **Fix:** none was tried, for lack of time. A restart in place could keep the links, and announce its term on them.
- **Test:** `tests/open_bugs/bug_204_crash_storm_starves_far_gateway.py`.
