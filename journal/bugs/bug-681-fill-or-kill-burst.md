# Bug 681: a burst of fill-or-kill orders stopped all trading for 20 s

- **Found by:** a model that tested as a trader. 450 of them, too large for a book of 700,000 prices, hung the guest twice.
- **Cause:** each visited every level twice, and searched from the root for each.
- **Fix:** a level keeps the total of its subtree once an order has needed it. A change forgets those above it. What is unknown is added up 4,096 levels at a time, while the order waits. See [the matcher's bounds](../matcher-bounds.md).
- **Tests:** `Conduct.ADeepBookIsAddedUpInSlicesAndOnlyOnce` and `Conduct.TheTotalsThatABookKeepsFollowEveryChange`.
- **Cost:** a fill-or-kill order that would trade with over 8,192 orders is refused.
