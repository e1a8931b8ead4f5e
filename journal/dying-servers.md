# A server that is dying is not committed

## The problem

A crash is undone by dropping the open epoch. That helps only if the epoch began before the crash became certain. For a guest with callbacks it does, since no epoch ends inside one.
A server with a `main` is preempted after 8 ms, which ended the callback. Real servers take longer than that to die, because they write a report first. So every copy held a thread that was bound to abort (bugs 623 and 624), and no loop ever reached the hang limit (655).
A restart had the same flaw: it committed the old program's end before it knew whether that was a good one (625 and 664).

## Requests

A thread has a *request* from when input wakes it, it reads a client's bytes, or it is refused memory, until it waits again. It passes that to each thread that it wakes or starts: Redis joins its helpers in the midst of its report.
To wait for a mutex or a read-write lock whose holder is running is no wait. Nor is a sleep of up to 3 s before the reply, if no other thread waits for clients: some servers let their log drain so. Four polls with no read between them are a wait, or two after the reply, since some servers never sleep. One would be too few, as Asio polls between reading a request and handling it.

| Option | Why not, or why |
|---|---|
| Keep an older checkpoint to fall back to | Replies have been released since, so it would lose confirmed state |
| Keep the epoch open over several callbacks | More input would join it, so a loaded server would never be between requests, and one input for each epoch could not find the culprit |
| **Stay in the callback** | Undoing, blame and the hang limit work as they are. A request that fits its slice costs a flag and a counter |

The callback gives up, and commits, only for somebody's sake:

| Who waits | Another thread waits on a socket, or polls | None does |
|---|---|---|
| Nobody | It goes on | It goes on |
| A client's input | It commits after 1 s | A hang after `--hang-limit`, if a client is to blame. Otherwise as below |
| Output, an operator or the host | It commits after 1 s | It commits after `--hang-limit` |

The second of patience is a guess at the longest crash report. It begins only once the request has its mutex (bug 840). Its price is that each long request delays other threads' clients once, by up to that, where it was 8 ms.

Input that comes while its reader is preempted is committed unread. So the blame goes to the connection that a thread last read, even in the timer, and the host's abort drops what that connection has queued.
Work that was committed half done cannot be undone, and may yet finish. To call it a hang would only take the workload down, so it is reported as `holding`.

## Loose ends

A thread may sleep, or wait for a condition, a semaphore or a pipe, between the fatal request and its abort. Or it leaves the request to another thread's next tick (bug 840).

| Option | Why not, or why |
|---|---|
| Stay in the callback through the wait | Requests that each sleep for 10 ms would run one after another, at 100 a second in all |
| Go back to an older checkpoint, and replay all input but the culprit's | Threads and clocks do not repeat themselves, so the replay would not give the replies that were released |
| **Let other input run, and wait for the loose ends just before the epoch closes** | The waits of one epoch overlap. No input joins during that last callback, so even a loaded server gets between requests |

A thread has done once it waits for clients, or at the *place* where it waited before the request. A place is a hash of the stack's depth, the kind of wait, and a sleep's magnitude.

Some waits are for another client, as in a long poll, and some input never gets an answer. To hold each such epoch to its bound would stall a server for good. Until 0.6.0 a place that had delayed others was therefore passed over for a minute, then 8, up to a day. [A deadline with no memory](one-deadline.md) has replaced that.

The program's clock runs on during a hold, so a long one makes it take punctual clients for silent (bug 1243). Hence a hold ends before it has kept anybody waiting for 100 ms, and waits for clients are put off by it.

A timed wait for input after an answer is never held: the client cannot reply to what it has not got, so ccr itself would make that timeout expire.

## Threads that were committed

No bound catches every crash. A later one halts the workload, which keeps its memory and says `down`.

We tried to stop such a thread for good where it was committed, if others could serve. The argument was that Linux might also never schedule it. That was wrong (bug 1242). The thread kept its locks and dropped a job that it had confirmed, while the others answered and the state was `protected`. Nor could anything start it again, whereas `ccr resize` or `ccr recover` ends a halt whose cause has passed.

In general no fix exists: ccr must release an answer at some time, and a program can abort just after that. Every state that has the answer then leads to the crash.

## Restarts

| Option | Why not, or why |
|---|---|
| Hold the primary's epoch open from SIGTERM on | It needs a new runtime, and the first restart of every workload ends an old program. The heap cannot grow meanwhile |
| A private mapping of the image, as for `ccr_on_save` | The same. And the image's two views would part, so instrumented stores would not work |
| **A copy of the image, with an ordinary guest on it** | It works for programs of 0.5.0, `fork` too. The copy is a resize, so a larger `--memory` gives the save its room. A rehearsal does the same on the witness's copy |

The price is one more copy in the host's memory, and the time to make it, inside the pause. The program also hears no more from its peers as it ends: that would be input which a failed restart could not give back. So a restart fails if the copy turns to one (bug 848).

### A denial stands for life

The ending may also rest on a save that failed before it (bug 1240). So the layer keeps each *setback* as state: a lack of room or of a descriptor, a process that it could not start, or a child that failed.

| When is a setback over? | Why not, or why |
|---|---|
| Once a fresh file has half the size at which a save was cut short | A guess at "has saved since". A failed child gives no size, so a status file of five bytes cleared it, and 200 of 300 confirmed writes went (bug 1441) |
| Keep the old image as a backup, and go on | The new program would still serve a wrong state, and after its first reply the two cannot be joined. A refusal keeps the image for nothing |
| **Never, and the operator decides** | It costs one `--force` after any denial |

The layer puts its verdict in the report of its end, in a field that every earlier layer leaves at 0. So a program that cannot tell counts as having a setback, an old host ignores the field, and a program that ended long ago is judged like one that ends now.

`RestartDoubts` gathers every reason, through the load, before the restart fails. To fail at the first would be quicker, but an operator who forced past "linked with 0.5.0" would then accept a partial load unseen.
Force does not excuse what goes wrong in the ending itself. Some operators will need it every time, and they should still learn of a last save that found no room.

A program that has written no file would lose everything. At first any write counted, but nearly every server writes its pid as it starts. So only a file that still has a name counts, if it was written after the start or is mapped for writing. A log of requests still passes for a save, and nothing can tell those apart.

A call that ccr lacks failed an ending, but neither an earlier save nor a load (bug 1660). To count every such call would have HAProxy and lighttpd need force for life, for a timer and a pipe's size. So only calls on files count, and a failed `dlopen` or `iconv_open`. We counted `dlsym` at first, and Redis then needed force for its allocator's probe.

`--file` could also overwrite the save that the ending had just made (bug 1661). To keep the program's file instead would ignore the flag, so that is a doubt too.

An unasked `exit(0)` after a setback is a crash. Otherwise a client's `SHUTDOWN` would do what the operator's signal may not.

`create --from -- PROGRAM` used to drop the memory with a warning. To demand force there always would excuse every load too. So it ends the backup's program as a restart does, and force gives the old behaviour.

### `ccr signal TERM`

It used to end the real program. Once a reply has followed a committed signal, no state has that reply and not the signal, so a save that fails later cannot be undone (bug 625).

| Option | Why not, or why |
|---|---|
| Hold the signal's epoch for a second, a first sleep or a child's save, and crash on a failed save | A handler that sleeps for four seconds outlasts it. To crash after that only drops the save (bug 850) |
| Then let a call that finds no room wait for `ccr resize` | A child cannot wait so, since a resize kills it. And a program that had declined the signal waited too |
| Hold the signal until the program ends | One that logs its peers out would hear nothing from them |
| **A restart with no successor** | It is the ending on a copy, followed by the path of a resize. The first two options, some 130 lines, are gone. `--force` sends the real signal |

The hold had a second use: a copy with a peer had to end within its signal's epoch. Without it, every server that acts on a flag at its next tick would fail that. So the layer now reports when an ending program waits while a peer owes an answer, and no clock decides.

### Other signals

A handler of HUP or USR1 may exit too. If the program has written no file, that is a crash, as is any exit that nobody asked for. In the signal's own callback that undoes the signal. memcached exits at its next tick, when no state without the signal is left.

| Option | Why not, or why |
|---|---|
| **Call the later exit a crash too** | It only halts with a memory that nothing can serve, as in bug 840. But only force gives that up, it needs no flag for the signal's callback, and it also undoes a client's `SHUTDOWN` |
| Try each signal on a copy first | Nothing tells when a copy has declined to end, and each reload would need room for an image |
| Refuse every signal while the program has no file | It would end the kind, but each reload of a proxy would need force |
| Keep it, as any exit that the program chooses | This was built first. It left one way to drop a program's only state without force |

### When a program has started

A new program has started once the thread that listened has waited. A server may never wait, so it also counts after 1 s if other threads wait for clients, and after 3 s if it polls for them, as Redis does while it loads.
That was too early for a restart: see [when-a-start-ends.md](when-a-start-ends.md).

## The bounds of 0.6.0

No epoch ends in the midst of a *request*, which lasts from when input wakes a thread until it, and those that it woke, wait again. Threads that spin then get [a while](spinning.md) to do what it handed them. A long one delays other threads' clients once, by up to 1 s, or up to `--hang-limit` while it waits for a lock.
A `poll` or `read` does not time out on input that is held back so. A program that checks its clients' idle times by the clock may still find them late, as after a delay in the network.
If a thread sleeps or waits on the way, other requests run, and all replies wait for it: for a sleep of up to 3 s, and 1 s beyond, or 3 s while a thread computes. After its answer, or for input that has none, that is 250 ms.
That wait ends before it has delayed a reply or another client by 100 ms. If one is delayed, it also ends just before a thread's wait for clients would time out.
A place in the program whose waits reach a bound is passed over for a minute, and then ever longer. In the two cases of 250 ms, to delay others by 2 ms is enough.
