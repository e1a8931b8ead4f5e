# Bug 118: on a host with an unlimited stack, `usleep` crashed the guest

**Found by** a model tester of guests. A lead from the code said that a host with a smaller stack was the same trap, and it was: a recursion that worked on one host could crash on the next.

**Cause.** With no limit, Linux maps memory at low addresses. The signal stack then lay where the sandbox takes everything for state, so its handler trapped again and again.

**Fix.** The runtime's tables have fixed addresses, and the guest runs on a stack of 64 MiB that the runtime maps. For programs of runtime version 1, the host sets the soft limit to 64 MiB, or to its hard limit if that is lower.

**Test.** `AddressSpace.TheHostsStackLimitDoesNotMatter`.

**Cost.** A guest that needed over 64 MiB of stack, on hosts that allowed it, now crashes. A runaway recursion takes 64 MiB before it ends, not 8. A version 1 guest still has less on a host with a lower hard limit.
