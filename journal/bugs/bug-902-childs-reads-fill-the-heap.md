# Bug 902: what a forked child reads stays in the heap

**Open.** A tester found it. So that a child can be run again after a failover, all that it reads is kept in its parent's heap until it ends. One that reads much is killed.

No fix has been tried. `tests/open_bugs` shows it.
