# Bug 1243: one request's sleep timed out other clients

**Fixed.** No release had it. A tester's script found it.

A server dropped clients that were silent for 1 s. While one request slept for 2 s, it dropped a client that spoke every 0.1 s.

The fix of bug 840 held the epoch open for the sleeper. Input and replies waited meanwhile, but the program's alarms rang.

Once anybody waits, a hold now ends within 100 ms, and 20 ms before a wait for clients expires. The second rule alone would miss a thread that sleeps and then checks leases. The first alone would miss short timeouts.
`Requests.ASleeperHoldsNoAnswerUntilItsClientIsTimedOut` shows both.

The price is that fewer crashes are undone. If a request sleeps for over 100 ms while a reply or a client waits, its crash halts the workload, as in 0.5.0.
