# Bug 45: a queue that forms at one stroke passes for a death

- **Found by:** the black-box check.
- **Cause:** until its first packet comes through such a queue, a live primary's replicas see exactly what a dead one's see.
- **Not fixed, and no fix exists** beside promise 6: a takeover must begin within a second, so a queue of a second must cause one. Waiting 800 ms in place of 200 would cover shorter queues, and leave a failover no margin.
  It costs a pause, and no reply. If the deposed host answers within 1.1 s, it is sent only [the pages that differ](../old-images.md#where-the-standby-goes).
- **Tried, built and run:** standbys that wait 800 ms, and 950 ms, before any takeover. Both pass this bug's test, with its queue of 900 ms. But 20 and 25 other scenarios then fail, most on every seed, as failovers come too late.
  At 950 ms they include `Rack.APrimaryThatDiesBesideBusyGuestsIsReplacedWithinASecond`. Neither was kept.
- **Test:** `OpenBug.Number45AQueueFormsAtOneStroke`, expected to fail.
