# Bug 655: a server in an endless loop stayed `protected`

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

One request made the only thread spin. Nobody was answered, and `status --check` passed.

Each preemption ended the callback, so none reached `--hang-limit`. The layer queued all input, so to its host nobody waited.

## The fix

Such a request is a hang, which is undone and blamed. Other work that keeps clients waiting makes the state `holding`: see [dying-servers.md](../dying-servers.md).
`Requests.AnEndlessOneIsAHangOnlyOnceAClientWaits` and `Requests.AJobThatKeepsClientsWaitingIsReportedUntilItEnds` show it.
