# Bug 13407: each napping thread added a nap to every reply

- **Found by:** a model tester, in [the new deadline](../one-deadline.md). Sixteen idle workers took replies from 5 to 50 ms.
- **Cause:** each counted as a stage, and a round takes a whole nap.
- **Fix:** those that nap count as three stages at most.
- **Test:** its script in `tests/fixed_bugs`. The gate has none, since only a time shows it.
