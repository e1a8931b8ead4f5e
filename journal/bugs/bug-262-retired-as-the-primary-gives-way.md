# Bug 262: after a queue, a primary reset its gateways' clients just as it gave way

- **Found by:** a model developer who repeated the cluster tests on a busy machine. `test_gateways_find_the_new_copies_on_the_hosts_that_they_knew` lost its connections once.
- **Cause:** a queue on the primary's link excuses silent gateways for 6 s. Until then it neither gives way to a replica that they reach, nor retires them. Both began in the same tick, and a takeover takes 200 ms.
- **Fix:** if all gateways are silent as the excuse ends, none is retired for 4.4 s, the time that a takeover has without a queue.
- **Test:** `Queue.NorDoesOneThatHidesACutFromTheGateways` fails without the fix on every seed. On a cluster, with 2 s of queue and a cut from the gateways amid it, clients were reset in 4 runs of 15 before, and in none of 15 after.
- **Cost:** if every gateway dies during or just before a queue, their connections close up to 4.4 s later. The excuse itself stays, so those clients wait about 10 s.
