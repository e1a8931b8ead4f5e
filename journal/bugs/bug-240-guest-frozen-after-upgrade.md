# Bug 240: a guest could stay frozen after a failed upgrade

- **Found by:** a model's reading of the fix for bug 193.
- **Cause:** the call that reports the saver's end is withdrawn if the copy's thread is stuck. The succession then ended while it still froze the guest, and nothing was left to thaw it.
- **Fix:** the end of a succession, which is posted with no time limit, also counts as the saver's end.
- **Test:** `Upgrade.ItsEndThawsAGuestThatWasNotToldOfTheSaversEnd`, which fails without the fix. It was not shown on a cluster.
- **Cost:** none.
