# Bug 615: a flipped bit on the primary replaces sound replicas

**Open.** A tester's script showed it: a running check always believes the primary, and refills whoever differs.

No fix has been tried. A failed check on the standby should start a comparison in place of a refill. While the dispute is open, witnesses would replay without checking pages, and merge afterwards. `tests/open_bugs` shows the bug.
