# Bug 644: clients were given a server's admin port

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A server listened on port 9901, loaded for some seconds, and then listened on port 9000. Meanwhile the clients of `--port 9000` got its admin console.

A lone `--port` took the only port so far for the program's only port.

## What failed

| Patch | What was left |
|---|---|
| Never guess a port on loopback | An admin port on all addresses |
| Let clients wait for up to 10 s, while a thread runs or sleeps that has had nothing to do with clients | A port that opens after 12 s, or from the event loop. A server with a ticking thread also made its first clients wait for nothing |

ccr cannot tell a port that opens late from one that never will.

## The fix

A lone `--port P` means `P:P`. A client whose port is not open is closed, with an event that names `P:INNER`. That is the price for a server that listens elsewhere.

The port on which a lone `--port` has served is state, and passes through backups and restarts. So a workload that an earlier guess had served goes on, and so does one that is restored under another port.
Only a client sets it. It used to be set by a `listen` on P too, and so a backup of `--port 9901:7000`, restored as `--port 9902`, sent its clients to the admin port 9901.

`Clients.ALonePortIsNeverTakenForAnother` and `tests/ops/test_lone_port.py` show it.
