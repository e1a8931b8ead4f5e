# Bug 10401: a store that went back was taken over without force

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** The store was rolled back to a hand-over that had been taken back. The new site answered 1 while the old one went on to 202.
- **Cause:** The take-over believed the mark, and asked the old owner only in its own cluster.
- **Fix:** It asks the hosts that the archive names. A record without the halt, or more progress than the mark has, means force. If none can be asked, it names the mark's age. That rest [stays open](../where-no-fix-exists.md#10401-an-archive-that-has-gone-back).
- **Cost:** Up to 2 s for hosts that are gone.
- **Test:** `test_a_take_over_asks_the_old_hosts_whether_the_mark_stands`, and `HandOversMark`.
