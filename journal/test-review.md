# A review of loosened tests, and of the fault handler

## The problem

A fault test that fails is a reason to fix the system. A test that is itself wrong is replaced by one as strict,
and someone else checks that. This is that check, over the history of `tests/system`, `tests/sim` and
`tests/mutations`. All figures are from a busy machine.

## The changes

| Change | Was the test wrong? | Now |
|---|---|---|
| The 200 MiB bound under garbage covered only two nodes | No: it hid the witness's growth, below | Every node again |
| Coming back ran from the last reply | For overloaded links. But any seed got up to 80 s | 40 s; from the last reply only if overloaded |
| First protection got 40 s, not 10 s | Likewise | 10 s unless overloaded |
| The operator waits for service after `ccr recover` | Yes, as the command waits. But that added 40 s | One limit of 40 s covers both |
| Any swap whose maker could not hear the answer excused a loss of service | Yes, for a real race. But it also excused bug 4 of the [simulator](simulator.md) | Only if the maker could still hear etcd, or had within 50 ms |
| etcd lost its data only once a run | No: it hid bug 13 | Any number of times |
| An outage of etcd may read `unprotected` | Yes: no failover could happen | It must be the only reason, and the record must not change |
| A garbage payload, and the wait for `protected` after a disk fault, were dropped | No | Both are back |
| The matcher keeps 32 MiB of history | The fix was to the guest, and the test stayed | As it was |
| `ccr-load --reconnect` counts unanswered resends | Yes: it left live gateways | As it was |
| Resent backlogs arrive in ten batches, not in one | It follows the design, which mixes batches | As it was |

The mutations `take-over-while-deaf` and `drop-a-replica-while-deaf` both survived 20,000 seeds under the wide
excuse. Under the narrow one they failed seeds 4,528 and 3,145.

## The witness's memory

With `--log-limit=16MiB`, a witness's private memory rose to 228 MiB in a minute, and was still rising. Each merge
starts new threads, and took its sorted changes, up to 12 MiB, from malloc. Eight of malloc's arenas each
held 15 to 18 MiB. The changes now have a mapping of their own. The same minute then moves between 79 and 163 MiB
after its first seconds, with no trend.

## The fault handler

`tests/guest/single_step_test.cpp` gives the CPU random registers through `resume_from_signal`, and single-steps
20,000 random instructions that the decoder accepts. Memory, flags, and the x87, SSE, AVX and AVX-512 state all
agreed.

Reading found two faults. Neither could corrupt data, and neither could be run on the hardware at hand.

- Linux writes `FP_XSTATE_MAGIC1` on a CPU without XSAVE too, so there the first write fault would have ended the
  guest with `SIGILL`. The handler now asks `uc_flags`.
- `iretq` would fail under a shadow stack. The handler then returns through the kernel.
