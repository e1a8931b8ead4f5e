# Bug 177: a take-over paused all clients for as long as it took to copy what some had not read

- **Found by:** a model tester of the clients and connectors.
- **Cause:** the unsent output was written to the successor's file while the workloads were paused. With 960 MiB that took 0.7 s or more, and past 2 s the take-over failed.
- **Fix:** it is written beforehand, while clients are served, in up to four rounds. The pause writes only an index, and what has piled up since the last round. With the same backlog, the pause was 0.02 s, and 0.58 s behind a successor that hung, on a busy machine.
- **Test:** `HandoverTest.UnsentOutputIsStoredWhileClientsAreServed`. The finder's script froze the successor once a pause reached 0.1 s, which no longer happens, so it was rerun with one that freezes before it takes the token.
- **Cost:** the state has version 2, and the exchange a new step. Output that is sent during the copy stays in memory until the take-over ends. Output that piles up as fast as it can be copied still lengthens the pause.
