# Threads that spin

Trading servers wait by spinning. A guest's threads take turns on one core, and a turn lasted until a tick of Linux's, so each hand-over between two spinners took 4 ms or more. An order took 10 to 14 ms, against 0.6 with threads that block.

## Ending a spinner's turn

| Option | Verdict |
|---|---|
| The passes yield at `pause` and at atomic loads | It misses Rust, prebuilt libraries and `volatile`, and slows guests with callbacks. Not built |
| Park a spinner until its word changes | Nothing says which word, and a loop on the clock has none. Not built |
| **A timer on the real clock, for those threads alone** | Chosen |

[preemption.md](preemption.md) rejected that timer, since it must be set around each callback. Now it is set only for a thread that has once outlasted a slice, so a server that blocks makes no new system call.
A turn starts at 15 µs, and doubles while the thread seems to work: up to 60 µs while a client waits, and otherwise 480. So latency depends little on guessing right.

The first version repeated the signal every 50 µs until the thread could be stopped. Under a tracer, which is slower than that, the thread never ran again. The handler now sets the timer anew, each time for twice as long.

## Guessing that it spins

Any of these will do: the preemption came just after `pause` or `rdtsc`; the registers are as at one of its last eight preemptions; or readings of the clock, empty polls and yields account for the turn's time.
A loop on a bare load that also counts has new registers each time, and passes for work.

## An idle server

A spinner changes state all the time, if only its saved registers. But nobody has seen an epoch that has neither input nor output, so it need never end: a failover goes back to an older spin.
The layer therefore restarts such an epoch's age at each turn. It still ends at the limit on dirty pages, or when the host asks. The host counts none of that time as work that a failover would redo, or the workload would show as `unprotected` after a while.

A wrong guess costs a worker its naps, and its unseen progress at a failover. A thread that spins within a request keeps it, while its client has no answer or no other thread could serve, since a hang must still be undone.
It used to keep it also until it had once spun without a request. A server that starts a spinner for each client then stopped for 1 s at every new connection. Four turns of spinning now do as well.

## Work that looked like a spin

A million map updates, each with a timestamp, took 0.10 s on Linux and 2.1 to 4.3 s in a guest: the readings of the clock accounted for each turn, so the guest napped for 250 µs after every 15.
Now a turn that writes to new memory is work, whatever its calls, and a spin that is known only by the clock gets no naps. That took 0.37 s. Such a spinner keeps its core busy when idle, as on Linux, and still closes no epochs.

## A crash behind a queue

A request lasted until the threads that it woke waited again, and nothing wakes a spinner. So with `good\nbad\n` in one read, the answer to the first ended the epoch, with the second in the queue.
The crash then came back after each restart, on the timer, and halted the workload. Only a forced restart went on, without the program's memory. Threads that block would have cost that one client its connection.

Now the end of a request is a loose end until each spinner, and each thread that one wakes, has been seen to wait. Stages hand work on, so that is repeated once for each spinner, up to four.

| Tried | Result |
|---|---|
| Give spinners the request | Not built. Each event would wait for their turns, where an epoch is enough |
| As many rounds as spinners | 5 of 540 runs escaped, on crowded cores. A turn that ends before the thread has got anywhere shows the same registers, and passes for a wait |
| **One more round** | None of 600 escaped |

After 256 turns the epoch ended all the same, and those that still worked were passed over for 10 s, so a spinner with long jobs of its own delayed replies by 15 ms once in that time. Turns are counted, and not time, so that a busy host does not end the wait.

## Saving up turns

This was 0.6.0's way. [One deadline](one-deadline.md) has replaced it, and covers loops that count.

A server often takes over 15 ms to die, since it writes a report first (bug 6307). A thread that blocks gets a second for that.

| Option | Verdict |
|---|---|
| A second for each spinner too | One with a job of its own, of 200 ms, would delay replies by that each time |
| A second only for one that reads no clock | Most do, and a timer's thread can hand jobs to the others |
| A second once, and then a respite that grows | Any backlog of 15 ms would use it up, in the end for a day |
| **The same 256 turns in each 10 s, but they may be saved, up to 64 times** | Chosen. Frequent jobs cost what they did, and rare long work is waited for |

The price is that a rare job of a spinner's own delays replies by a second or more, where it was 15 ms. With a job of 1.5 s in every 4, a tester saw one wait of 1.4 s, and then 30 ms at most, as before. Ten quiet minutes save up the next.

At first 5 of 150 crashes behind such work still escaped, on crowded cores. Among a thousand turns, a few pass for waits, and each used up a round. Now steady work restores the rounds, and none of 360 escaped.

## Numbers

`tests/posix/spin-speed`: one client, a request every 2 ms, and three threads that hand each on. Three runs in turn on twelve cores. Compilers kept the machine's other cores and its memory busy, so the runs differ by more than the ways do.

| The threads | Median, ms | Epochs in an idle second | Idle guest's share of a core |
|---|--:|--:|--:|
| Block | 0.98, 1.23, 1.65 | 0 | 0% |
| `pause`, and count | 0.95, 1.66, 1.29 | 0 | 15 to 19% |
| Load | 0.89, 1.56, 0.95 | 0 | 11 to 14% |
| Load, and count | 1.31, 1.85, 1.86 | 41 | 100% |
| Read the clock | 0.99, 1.19, 1.28 | 1 | 13% |
| Poll | 0.90, 2.79, 1.85 | 0 | 4 to 6% |
| `sched_yield` | 0.96, 1.78, 1.08 | 0 | 3% |

Two runs of the first version, in a quieter minute, gave 0.82 and 0.68 for blocking, and 0.66 to 0.89 for the others, but for 1.19 when it counts and one 1.53 for polling.
Those are from before the two changes above. Why the loop on the clock closes an epoch a second was not traced.

What those changes cost, as the median in ms, old and new in turn on three cores of a machine at a load of 60:

| The threads | Before | After |
|---|--:|--:|
| Block | 0.85, 0.90, 0.79 | 0.78, 1.35, 0.77 |
| `pause`, and count | 0.91, 1.19, 0.94 | 1.30, 1.41, 1.33 |
| Load | 0.77, 1.08, 1.04 | 1.12, 1.14, 1.03 |
| Read the clock | 0.95, 0.92, 1.03 | 1.09, 1.01, 1.10 |
| Poll | 0.90, 0.95, 1.14 | 0.81, 5.47, 0.84 |
| `sched_yield` | 0.87, 1.04, 0.91 | 0.84, 0.78, 0.91 |

A loop that counts pays most, since its samples often miss the `pause`. The one run of 5.47 was not traced. An idle loop on the clock now closes five epochs a second, against two, and keeps its core busy.

## The settings of 0.6.0

**Threads** take turns on one core. `sched_setaffinity` and `mlockall` succeed, and change nothing. A thread that computes is preempted after 8 ms, and then every 0.5 ms or less.
One that spins on `pause`, a load, a clock or an empty poll gets turns of 15 µs. While all spin, the guest closes no epochs, and naps for up to 0.25 ms at a time unless one spins on the clock.
A bare load in a loop that also counts passes for work, so it keeps a core busy, and a crash there is not undone.
