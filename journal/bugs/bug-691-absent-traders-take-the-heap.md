# Bug 691: a few absent traders' fills took the whole heap

- **Found by:** a model that tested as a trader. With six orders in the book, 1,400 of 2,000 new ones were refused.
- **Cause:** each session's fills alone were compared with what was left, so each took two thirds of that.
- **Fix:** a session that is away or 10 s late answers for all sessions' excess fills. A session's orders and accounts must leave a share too. See [the matcher's bounds](../matcher-bounds.md).
- **Tests:** `Unconfirmed.SeveralAbsentTradersLeaveAsMuchAsOne` and `Conduct.OneSessions*`.
- **Cost:** one session's orders can take only about nine tenths of the heap.
