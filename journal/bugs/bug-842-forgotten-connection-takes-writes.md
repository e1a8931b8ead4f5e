# Bug 842: writes to a forgotten connection succeeded

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A server exited whenever its dialled peer closed. Seconds after that close it was `protected`, and told clients that their orders had been passed on.

A connection whose end crashes a guest twice is forgotten, with no callback. The layer then kept it open for ever, and the runtime dropped its output.

## The fix

Writes to a forgotten connection fail. One that a program with a `main` has dialled is not forgotten: the workload is `down`, as the program would be on Linux.
`Clients.AWriteToOneThatWasForgottenFails` and `test_it_is_down_if_it_cannot_do_without_its_peer` show it.
