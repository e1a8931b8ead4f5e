# Bug 902: what a forked child reads stays in the heap

**Fixed.** A tester found it. So that a child can be run again after a failover, all that it reads is kept in its parent's heap until it ends. One that read much was killed.

Once the heap is 7/8 full, the log goes and the child stays. The price is that a failover then kills it. `Fork.AChildMayReadMoreThanTheHeapHolds` shows it.
