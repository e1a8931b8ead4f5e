# Bug 1805: three dead hosts can stop a protected workload

**Open.** No reply is lost or wrong.

All five notaries are in the workload's rack. In a rack of twenty, 8% of the choices of three dead primaries cost some workload its quorum, and 54% of the choices of five. A prototype with at most two in a rack left all twenty `protected`.
