# Bug 6401: a long request to a server with a `main` waited for seconds

`bench/kv --redis … --value-bytes 16000` gave one client 351 SETs a second, though the typical one took 0.74 ms. Each connection's first request took 0.8 s.

Two rules waited for each other. A connection's [ration](../greedy-clients.md) passes a long request in pieces, each after the last one's release. And the server [holds its epoch open](../dying-servers.md) for up to 250 ms while a client has no answer. So each piece cost one such hold. Other clients' traffic ends the holds, which is why fifty clients never showed it.

A piece whose rest is held back is now followed by a credit of 0, and the server then awaits no answer. It already did so when it could see more of that client's input. Older guests add the 0 to their credit, and stay as slow until they are linked again.

Each cell has three SETs to Redis on a new connection, 0.3 s apart, in ms.

| Bytes | Before | After |
|--:|---|---|
| 5,000 | 567, 0.7, 1.5 | 3.0, 1.2, 0.9 |
| 16,000 | 806, 1.4, 1.4 | 8.1, 1.6, 1.6 |
| 100,000 | 1,405, 2,512, 2,215 | 12, 11, 10 |
| 1,000,000 | 2,827, 2,403, 3,234 | 47, 24, 42 |

| Other way | Against it |
|---|---|
| No ration for such servers | One client could starve the others again |
| Pass the next piece after a time | Under a backlog that is the same |
| The mark also when a piece fills the window exactly | That may be a whole request, whose crash must still be undone. So it can still cost one hold |
