# Bug 16701: the windows' budget doubled a burst's longest wait

| | |
|---|---|
| Found by | Timing the rack against 943205bf, in turn, and then the TCP model |
| How it showed | `bench/rack --guests 20 --burst` had a p99 of 426 to 455 ms, against 111 to 410 |
| Cause | The fix of bug 11101 treated any backlog of over 75 ms as an overload. The busiest sessions then waited at their windows until all the others had been served |
| Fix | After a calm time the budget is five times as large, and shrinks again within a second of strain. [The design's page](../windows-from-one-budget.md#a-burst-is-no-overload) has the figures |
| Test | `Windows.ABurstAfterACalmIsServedInTheOrderInWhichItCame` and `Budget.IsLargerAfterACalmButNotInALastingOverload` |
