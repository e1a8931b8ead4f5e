# Bug 73: a large `realloc` on a fiber's stack made replicas differ

**Found by** a model tester of guests. Copies differed under `protected`, or every new primary died of a garbled delta.

**Cause.** A stack from `malloc` is state, so any push on it can fault into the tracker. The runtime spilled on that stack: it changed the page after comparing it, protected it again, and was entered a second time, half reset.

**Fix.** `off_state` moves declared stores, the slow path of instrumented stores, and sends to a private stack. One gap was left: a push between a store's declaration and the store can fault and fill the pool, and the spill forgot the declared line. A spill from a fault now saves the known lines again.

**Tests.** `Fiber.ThePoolCanFillOnAStackThatIsState` and `Fiber.AStoreStaysDeclaredThoughAFaultFillsThePool`. A third, which crossed a page at each depth without filling the pool, passed on the old code and was dropped.

**Cost.** A comparison on each of those paths. It needs a rebuilt guest. A host cannot mend it, since the wrong bytes come from inside the guest.
