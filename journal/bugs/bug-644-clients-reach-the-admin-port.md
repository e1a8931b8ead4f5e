# Bug 644: clients were given a server's admin port

**Fixed in part.** 0.5.0 has it. A tester's script found it.

## What happened

A server listened on 127.0.0.1:9901, loaded for 3 s, and then listened on port 9000. Meanwhile the clients of `--port 9000` got its admin console.

A lone `--port` took the only port so far for the program's only port.

## The fix

A port on loopback is never guessed. Nor is any, once the program has listened on the named one or been served on another, and that now passes through restarts.
`Clients.TheyAreNotGivenALonePortOnLoopback` shows it.

For 10 s after its first `listen`, clients wait while some thread runs or sleeps that has had nothing to do with clients. `Clients.NorOneThatIsAloneOnlyWhileTheProgramStarts` shows it. The price is that wait, once, for a server with a ticking thread and another port.

A program that opens the named port later, or from its event loop, is still served on the other until then. ccr cannot tell it from one that never will, so only the end of the guess would fix that, and the manual promises the guess. `--port P:INNER` never guesses.
`tests/open_bugs/bug_644_first_port_is_guessed.py` shows what is left.
