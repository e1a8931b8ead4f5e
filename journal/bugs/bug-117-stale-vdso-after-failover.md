# Bug 117: `dlopen` and `dl_iterate_phdr` crashed after any failover

**Found by** a model tester of guests.

**Cause.** libc's list of loaded objects and the auxiliary vector are state, and pointed into the first process's vDSO.

**Fix.** Once libc has found the vDSO's functions, whose addresses it keeps outside the state, the runtime takes the vDSO off both. Hiding it from the start would have made each reading of a clock a system call, and a fixed address would not do, since kernels differ.

**Test.** `AddressSpace.NoStatePointsAtTheVdso`.

**Cost.** A stack-trace library cannot name a frame in the vDSO. It needs a rebuilt guest.
