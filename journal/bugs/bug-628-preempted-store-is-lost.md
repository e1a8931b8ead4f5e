# Bug 628: a preempted thread could make a store that no replica got

- **Found by:** a tester's script. A sum that no thread still wrote changed at a failover.
- **Cause:** Only its tag in the line table gets a checked store's line declared again after an epoch ends. The fault handler could replace that tag, as it finished another store for the guest. Saving a preempted thread's registers caused such faults. So could any write to a stack that is state, a fiber's too.
- **Fix:** The fault handler puts back the tags that it displaces.
- **Tests:** `Preemption.AtNoInstructionLosesTheStore` steps through five kinds of store by `ptrace`, and ends an epoch at each instruction. Its first draft passed without the fix, since the thread ran again within the same callback.
