# Bug 13405: a restart let the new program's dial time out

**Fixed.** No release had it. A model tester found it in the fix of bug 13302.

A server gave its peer 2 s before it listened. The start waited that time out, though no dial is made before the restart has succeeded, so the server went on with a default.

No alarm now rings during a start while a peer is awaited, and the start ends once no thread computes. If it has not listened by then, that is the doubt of bug 13315, so this server needs `--force`, and then hears its peer.

`test_a_restart_awaits_a_load_that_comes_late` shows it.
