# A request's deadline has no memory

## The problem

An epoch waits for what a request has left undone, so that a crash there is undone too ([dying-servers.md](dying-servers.md)). To keep that cheap, 0.6.0 remembered. A place in the program that had once delayed a reply by 2 ms was passed over for up to a day, and a spinner saved up turns.
So one good request could switch the undo off, silently, and the next bad one halted the server (bugs 11901 to 11903, 11909 and 6307).

## The rule

`threads/deadline.cpp` decides from what the threads are doing now, and from who waits.

| What is left | The epoch waits |
|---|---|
| A thread of the request that runs, or whose sleep ends in time | 4 s while nobody waits, 250 ms while only its own answer does, and otherwise 100 ms |
| One that waits for another thread | Until each thread's next tick, if that comes within those 100 ms |
| Input that no thread has looked for yet | Until one has, within the same 100 ms |
| Input that was read and has no answer | 2 ms, or 250 while nobody waits |
| Threads that spin, or nap for up to 1 ms | Until each has been seen to wait again, once for each stage. That is 1.5 s of CPU at most, or 100 ms for those that nap |

No wait for clients times out meanwhile. A thread that is given up leaves an event, once in each process. Time in which the host did not run the guest does not count.

| Option | Verdict |
|---|---|
| One deadline of 100 ms for all five | On paper, each heartbeat or long poll would then stall a server with a ticking thread for that long, at every epoch. Nothing shows that those will ever go on |
| Respites that fade, and are reported | The undo would still depend on the past |
| Run a copy ahead in virtual time, and commit once it is quiet | It ends the guessing, but needs a second image for each epoch. Not built |
| **The table** | Chosen |

It is not yet one record for each request. Threads that have one, followed threads and receivers of handoffs are still three lists, with one deadline.

## Loops that count

A bare load in a loop that counts has new registers at each sample. But between two samples at the same instruction, no register does anything but rise a little. A search looks the same, so the addresses of such a loop are learnt only while no request is open, and only that loop is a wait later.
Such a thread still gets no naps, since a wrong guess there would slow real work.

## What failed

`tests/posix/shapes_test.cpp` has 84 shapes of server. Each version ran on a machine at a load of 50 to 190.

| Version | Crashes that escaped | Why |
|---|---|---|
| A thread receives handoffs once it has been seen to wait | 11 of 84 | A new thread, or one that had just slept, was not on the list yet |
| Any thread that runs is presumed to, until it has worked for 16 turns | 7 of 109 tests, in five runs each | A spinner could take its work in a round in which it owed no wait, and then sleep unfollowed |
| It is followed in any round | 3 in about 1,900 | We blamed stalls of the host, and then too few spare rounds. Four spare rounds still let 2 of 1,650 escape |
| **And also before the request has ended** | None of 1,800, of the shapes that had failed | A reader that spins is preempted just after its handoff, so the worker ran before any round had begun |

A tester then broke the first version in eight ways (bugs 13401, 13402 and 13406 to 13411), and Debian's Redis in one (bug 14001). All came of treating weak evidence as strong: one nap for a spinner, any waiter for a client, any lock for a deadlock.

## What it costs

- A spinner's own long job delays replies each time that it begins during a handoff, by up to 1.5 s. It used to be 15 ms if such jobs were frequent.
- A request that sleeps after its answer delays the epoch by that sleep each time, up to the table's bounds. With a flusher that gathers for 50 ms, a lone client gets 19 answers a second, and got 200 ([bug 13408](bugs/bug-13408-delayed-flush-holds-every-reply.md)).
- A server with threads that nap for 1 ms or less waits for up to three such naps in each epoch.
- A long request in a server that nobody else can serve is never committed halfway. Its own first answer, commands and repairs wait for its end, where they waited for `--hang-limit`.

## What is left

A crash after the deadline halts the workload, as [any late crash must](where-no-fix-exists.md). So does one behind a counting loop that has never had an idle moment, or behind more than 16 stages that spin.
