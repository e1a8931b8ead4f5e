# When a restart's new program has started

A restart gives up the old program's memory once the new one has started. A load that fails before then costs nothing. One that fails later serves from a part of the state. In 0.6.0 the start ended once the thread that listened had waited, or all threads had.
Model testers showed three ordinary servers that load later: in an engine's thread, after a sleep, and after a dial (bugs 10802 and 13302). Each then gave out its order numbers again.

No call says "I have loaded", so any rule is a guess. These were weighed:

| Option | Verdict |
|---|---|
| Wait until every thread has waited or spun | It mends only the first server. And alone it waits for good for a thread that always computes, so that not even force could restart that server |
| Wait until it listens | It misses the engine's thread. A program that only dials never listens, and the new program cannot reach a peer before the restart has succeeded |
| Wait out every sleep | Most servers have a thread that sleeps in a loop. Each restart would pause clients for the longest such sleep |
| Skip the clock ahead instead | The program's clock could never come back |
| Demand that it reads every file that the old one wrote | Nobody reads a log, so nearly every restart would need force, which then says nothing |
| **Go by its threads and by its reads together** | Chosen |

The layer knows which files the old program left, and which of those the new one has read. While a thread runs or sleeps, the start goes on, until for some time the program has neither got further in such a file, nor taken memory for anything but files. Memory counts only for 20 s after the last such read (bug 13404):

| It has read | A thread computes, or it has yet to listen as the old one did | Threads only sleep or spin |
|---|---|---|
| None of them | 10 s, then a doubt | 3 s, then a doubt |
| Some | 10 s, then a doubt | 1 s |
| All | 3 s, then a doubt | 0.1 s |

A sleep that would end after the limit is not waited for. No alarm rings while a peer is awaited (bug 13405). A wait for a peer cannot be waited out, and is a doubt in the same cases. So is a dial that blocks its thread, unless all files are read and another thread awaits clients.
The first version cleared any program that had read all its files. A model tester beat that with one that reads its journal into a buffer, and dials before it replays that (bug 13315).
A long load is followed for as long as it gets on, within `--timeout`, and a server whose threads all wait properly pauses no longer than before.

The second version still passed what it could not see, and a model tester beat it three times (bugs 13701, 13705 and 13708). Now a thread that runs counts as loading, unless it keeps showing a wait: a `pause`, the same registers again, yields or empty polls. To give up on any other is a doubt, whatever has been read.
To watch the clock shows no wait, since no tracker counts written pages during a start. The quiet time runs from the last 16 slices of work, so one wrong sample ends nothing. Any timed wait is a sleep, but for an event loop's once something is read.
To doubt every sleeper and spinner too would leave no guess. But memcached and `examples/desk.cpp` would then always need force, which also waives every other doubt.

## Costs

A server that always computes, or spins on the clock alone, needs `--force`. `examples/desk.cpp` spins, and never reads its journal, so its restart pauses a second longer. A server that reads none of its files and has a sleeping thread now needs `--force`, which is right, since its restart keeps nothing.

## What is left

- A server that listens, has read one of its files, and goes on loading only after a sleep or spin that outlasts the table's time, a timer of its event loop, a peer's answer to that loop, or a client's request. A load that yields or polls for each record, and neither reads nor takes memory, passes for a spin. From outside it equals one that has loaded all that it needs.
- A host of 0.6.0 does not know the new doubts, though it sees each failure within the longer start. A program that 0.6.0 linked starts as it did.
