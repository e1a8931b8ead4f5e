# Bug 380: replies stayed on one disk after a short stall

**Fixed** before any release had it.

## What happened

While the standby lagged, the primary's disk stalled for 125 ms. That excused the second disk (W6), and no stopgap log was written again until two witnesses were in sync.
A power cut that cost the far witness's disk in that time lost replies, though every disk had been working. It was found by reading.

The simulator missed it, because its observer granted the same excuse: any disk's failure since two witnesses were last in sync.

## The fix

A stall counts after 500 ms, and [an excuse ends with its cause](../stopgap-logs.md#an-excuse-ends-with-its-cause). The observer now excuses a release only within 3 s of a failure, or from a refused witness until one is placed. The `Stopgaps` scenarios hold the rest.
`Stopgaps.ALogCatchesUpOnceItsDiskWorksAgain` and its neighbours are the tests.
