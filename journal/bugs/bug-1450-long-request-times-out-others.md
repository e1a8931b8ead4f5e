# Bug 1450: one request's work timed out other clients

**Fixed.** 0.5.0 has it. It was a lead, and its test reproduced it.

A thread waited 300 ms for its client, which spoke at once. Another thread's request computed for 900 ms. That held the input back while alarms rang, so the wait timed out. On Linux it would not have.

## Options

| Option | Verdict |
|---|---|
| End the epoch before such a wait expires, as for [a sleeper](bug-1243-hold-times-out-others.md) | A server whose workers poll with short timeouts would have every long crash report committed, and so halt |
| After a long request, take all the input that waits before any thread runs | An event loop would then handle it all in one callback. That may pass for a hang, and a crash could be blamed on the wrong client |
| **Let a wait for clients end only after the input that had arrived when it was due** | Chosen. Later input cannot put it off again |

`Requests.ALongOneTimesOutNoClientWhoseInputItHoldsBack` shows it.

## What is left, and why it is harmless

A thread that wakes by the clock and checks idle times, or an event loop that does so between two events, can still drop a client whose input waits. The program then sees what a delay in the network would show it. That input is neither read nor answered, so nothing confirmed is lost.

Linux is no kinder to an event loop. With Redis 7.0's `timeout 1`, five clients each sent an `INCR` 0.3 s into a `DEBUG SLEEP 2.5`. The guest dropped all five, and the program by itself four. Both counters matched the replies.
