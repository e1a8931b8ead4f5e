# Bug 11506: a slow witness was never replaced

**Who found it.** A tester of fleets, who gave a far witness's host a tenth of a core in periods of 10 ms.

**How it showed.** The p99 rose to over eight times the usual, for good. The state was `protected`, and three hosts stood idle.

**Cause.** A replica stepped aside only for a wait that was unusual for it, and gave way only if its host reported stalls of 10 ms or more. One that was always a little late did neither.

**Fix.** The primary compares its replicas' waits, and replaces one that stays far later than both others with one that proves quicker (L7). [The design](../late-replicas.md) has the rest.

**Test.** `tests/protocol/race_test.cpp` and `tests/sim/late_replica_test.cpp`. The script that found it passes.
