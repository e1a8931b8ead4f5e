# Bug 847: a server whose poll was never empty served nobody

**Fixed** before any release had it. A tester's script found it.

## What happened

A server asked for `POLLOUT` on idle clients, so its `poll` always returned at once. Each client was closed as a hang, or `create` never ended.

The fix of bug 623 took only empty polls for a wait. So the callback lasted, and the input that the server polled for never came.

## The fix

Every poll counts, whatever it finds, and so do `FIONREAD` and `MSG_PEEK`. `Requests.AServerWhosePollIsNeverEmptyStartsAndServes` shows it.
