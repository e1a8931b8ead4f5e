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

What is left: a thread that sleeps beside others that serve, or waits for a condition, a semaphore or a lock whose holder sleeps, between the fatal request and its abort is still committed, unless a thread that it woke runs meanwhile. So is a request that is queued for a worker which has been busy for over a second.

## Restarts

| Option | Why not, or why |
|---|---|
| Hold the primary's epoch open from SIGTERM on | It needs a new runtime, and the first restart of every workload ends an old program. The heap cannot grow meanwhile |
| A private mapping of the image, as for `ccr_on_save` | The same. And the image's two views would part, so instrumented stores would not work |
| **A copy of the image, with an ordinary guest on it** | It works for programs of 0.5.0, `fork` too. The copy is a resize, so a larger `--memory` gives the save its room. A rehearsal does the same on the witness's copy |

The price is one more copy in the host's memory, and the time to make it, inside the pause. The program also hears no more from its peers as it ends: that would be input which a failed restart could not give back. So a restart fails if the copy turns to one (bug 848).

`ccr signal TERM` ends the real program, whose callback then lasts for a second, or as long as a request does. An end in that time is a crash if a write or memory was refused. At first any such end was, but to undo it once its signal is committed only drops the save (bug 850).

A new program has started once the thread that listened has waited. A server may never wait, so it also counts after 1 s if other threads wait for clients, and after 3 s if it polls for them, as Redis does while it loads.
