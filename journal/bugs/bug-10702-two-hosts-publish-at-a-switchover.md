# Bug 10702: at a switchover two hosts published at once

- **Found by:** a model tester.
- **How it showed:** a receiver got 252,001 from the successor, and then 129,901 from the old primary.
- **Cause:** a successor releases before the old lease has ended once every gateway has taken its term, and datagrams pass no gateway.
- **Fix:** its datagrams outwait the lease, and its replies go as before. A primary also yields only once its own have left. See [Datagrams are output](../datagrams-are-output.md).
- **Cost:** a term's first datagrams come up to 66 ms later.
- **Tests:** `PublisherTest.NoneLeavesWhileAPredecessorsLeaseMayLast`.
