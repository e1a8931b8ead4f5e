# Bug 248: a report that was rejected as too old after a later one never came again

- **Found by:** a model tester of the traders, with raw FIX on a cluster. It rejected a new report first, and then two resent ones. Their orders rested, with no report and no News.
- **Cause:** a Reject beyond a gap comes twice. To act on it once, a connection ignored every Reject at or below the last number that it had repeated. [Bug 225](bug-225-receipt-that-proved-nothing.md) had lifted that for fills alone.
- **Fix:** that rule is gone. Each report in the history is marked when it is repeated, in a byte that was padding, so the saved state's format stays.
- **Tried:** on paper, no rule at all. A status or an OrderCancelReject would come twice, and has no ExecID by which to drop it.
- **Test:** `Delivery.EachRejectedReportComesAgainOnceInWhateverOrderTheRejectsCome`, seen to fail without the fix.
- **Cost:** if the report has left the history, a Reject that comes twice brings two News.
