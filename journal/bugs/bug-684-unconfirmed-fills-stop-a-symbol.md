# Bug 684: an absent trader's fills stopped one side of a symbol

- **Found by:** a model that tested as a trader. After 67,000 fills of one offer, every bid was rejected.
- **Cause:** the fix of bug 246 refused the incoming order, and left the resting one at the head of the book.
- **Fix:** the resting order is canceled when it is met, and matching goes on. Its owner gets the report, or a News if its numbers start again before a receipt. Keeping each such report like a fill was rejected, since that takes a slot for each order just when there are none. See [the matcher's bounds](../matcher-bounds.md).
- **Tests:** `Unconfirmed.AnAbsentTraderLosesTheOrderThatWouldStopOthersAndIsTold`.
- **Cost:** that cancel is a new term of the venue.
