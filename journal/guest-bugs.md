# After a guest's bug

A timer that crashed halted its workload for good. `ccr recover` said that nothing was lost and crashed it again, and `ccr drain` could not pass it.

| Decision | Chosen | Not chosen, and why |
|---|---|---|
| Cancelling the timer | The host zeroes it in the image, and replicates that page as an epoch | A request to the runtime: the guests that are halted today lack it |
| When | In one term, which the record names | A flag: if it outlived its use, a failover would cancel a later, sound timer. A missed term only halts the workload again. |
| Draining | A recovery whose primary runs no callback, also after a full heap | Moving copies with no primary: a second way to change the set. Never halting: hosts of 0.3.2 do, so both are needed anyway. |
| Backtraces | The guest copies 64 KiB of stack, and its host unwinds that with libdw | libgcc's unwinder in the guest: in a static program it allocates, in a heap that may be the cause. Frame pointers: most code has none. |
| Where that stack goes | The end of the undo pool | A new part of the channel, whose layout version 1 fixes |
| The input | The bytes of the call that crashed | The connection's whole history: a copy of all input, on the reply's path |
| The log | Another thread sends it to the standby's host every 100 ms | In entries: replies would wait for it, and it would fill the witness's log |

Left as they are: a hang has no backtrace, since the guest is killed from outside. A host of 0.3.2 that takes over runs the timer, and halts the workload again.
