# Bug 247: a new gateway's input could crash the guest three times, not two

- **Found by:** CI, in `test_the_last_lines_before_a_crash_are_in_the_log`. On a busy machine it showed in 55 runs of 150.
- **Cause:** the fix of [227](bug-227-first-crash-blamed.md) knew a connection by the guest's id for it, which holds its gateway's slot. A gateway whose first input is undone
  gets its slot anew, in the order of the greetings. So the same connection looked like another, and another gateway's could look the same. That test was not repeated after 227.
- **Fix:** a crash's reason names the gateway and its own number for the connection, and those are compared.
- **Tried:** that alone. A dead gateway's first fatal close then took three crashes, since its orphan had the connection by the second. So the orphan is named from the start.
- **Test:** `Crashes.AGatewaysFirstInputGetsTwoTriesWhateverItsSlot`, which failed on 6 seeds of 10 without the fix. The cluster test then passed 100 runs of 100.
- **Cost:** none.
