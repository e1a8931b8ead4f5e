# Bug 11908: each request that slept stopped a server whose reader spins

- **Found by:** a model tester. Another client waited for the whole 2 s.
- **Cause:** only a blocked thread counted as able to serve, so the sleeper passed for a lone thread.
- **Fix:** one that polls counts too. See [one-deadline.md](../one-deadline.md).
- **Test:** its script in `tests/fixed_bugs`. The gate has none, since only a time shows it.
