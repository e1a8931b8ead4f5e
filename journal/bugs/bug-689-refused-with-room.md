# Bug 689: with `--cancel-on-disconnect`, orders were refused though there was room

- **Found by:** a model that tested as a trader. Others were refused after 49,000 of 100,000 orders.
- **Cause:** a silent trader's fills had moved the free heap into the reserve, where a plain `new` does not reach it.
- **Fix:** the lists of live orders, the indexes, and waiting input and output now draw on what the reserve has to spare. See [the matcher's bounds](../matcher-bounds.md).
- **Tests:** `Conduct.RoomThatWasTakenAheadListsAnybodysOrders`.
