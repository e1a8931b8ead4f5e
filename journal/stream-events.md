# Windows, half-close and dials

A program with a `main` lost replies: a client's end of file closed both directions, so whatever the program wrote later went nowhere. Nothing held a client back either way,
so one that sent 16 MiB to a thread that did not read was closed, and so was one that read slowly. And no guest could dial. All three needed new events, so they were designed together.

No stored stream state changed. Events are opaque to replicas, so logs and backups of 0.4.0 open as they did.

## Who speaks them

| Option | Why not |
|---|---|
| Hide the news in the data of old events, which old guests ignore | It works for half-close, but a gateway must know of windows before the guest has seen the connection |
| The guest declares itself on each connection | The same race: a client may send and shut down before that is released |
| **The record says so** | Chosen. The program's note decides, and `create` and `upgrade` refuse it without notaries, whose records 0.4.0 cannot read |

A callback guest that uses no new call has the very bytes that it had.

## Windows

Credits are increments, since a stream passes each byte once. A gateway reports output in steps of 64 KiB, and only what its socket has taken.

One fixed input window could not serve both ends. At 256 KiB, the 4,096 clients that may wait to be accepted would hold 1 GiB of the heap. At 16 KiB an upload gets that much for each commit.
So each starts at 16 KiB, and grows fourfold while its input comes in large pieces, out of a sixteenth of the heap that all share.
A window of nothing until `accept` would bound even the crowd, but costs every new connection a commit before its first request. So a crowd can still be cut, at a quarter of the heap.

This replaced the rule that gave a busy reader more time once it was 1 MiB behind.

A reset needed an event of its own, `kBroken`. Closing at once would drop what the client had sent before it left, which Linux still delivers. Ignoring the window then would let any client that resets put its
socket's whole buffer in the heap. And saying nothing would leave a program that only writes waiting for credit for ever.

A gateway found a reset only by reading or writing, so one behind a shut window went unseen, and a proxy that waited for its other side kept both connections.
It now sends `kBroken` when the socket fails. The layer shows that at once to whoever does not wait to read. A reader still sees it last, since many stop at the first `POLLERR`, and would drop input that Linux's larger window had let through.

The old layer also took a lost gateway for an orderly end. Its test fed a `kCloseSlot`, but primaries close a retired gateway's connections one by one, with the same event as a client's end of file.

## Dials

`ccr_connect` returns an id at once, perhaps in `ccr_on_start`, when no gateway has ever been seen. But an id's slot is what routes its output.

| Option | Why not |
|---|---|
| The primary keeps a table from id to gateway | It would be new state in every checkpoint, log and backup, and closing and blame would each need it |
| Fail a dial while no gateway is known | The most natural program, which dials as it starts, would never get through at first |
| A vacant stream, which the first gateway adopts | Renaming a stream changes the format of entries |
| **The guest knows the id without its slot** | Chosen. Its set of connections ignores the slot when it looks for a dialled one, and holds the full id. Until the primary names a slot, its events wait in the heap |

The slot reaches the guest as input of that gateway, so both are in one checkpoint. It is not state. A restored guest would otherwise dial through an orphan, and a guest that dials again in `ccr_on_close`
would keep a dead gateway's slot from ever emptying. The primary withdraws the slot first, and the simulator checks that.

The route used to stay with a gateway that could not reach the destination, however often the program tried. It now moves at each failed dial.
Trying the next gateway within the same dial would hide even the first failure, but the connection's id has its slot by then, and its early output has gone there.

A restore keeps no `--connect`, since a rehearsal from last night's backup must not log on to the clearing house.

## Restarts

The first design ran SIGTERM's handler in the saver, on its private view of the image. A new program that failed would then have left the old one serving. It was dropped before it ran:
a thread that was preempted between a check and its store holds an address in the alias, and private views of one file do not share their writes. That store would be lost in silence.

So the real program ends, as on Linux, and its last replies and Logouts reach their clients. The price is that a new program that cannot start leaves the workload down, with its files. Room on the hosts is found first.

The restart used to wait for the guest to answer the signal, for up to 30 s while replies were held, and only then looked at `--timeout`. It had no use for that answer, and no longer waits for it.

`exit` now runs destructors, and at first it ran the layer's too, which freed every file.

At first every `exit` and fatal signal ended the program for good. A second reader saw that this lost confirmed state: `if (!p) exit(1)` on a full heap, one client's bad input, or a HUP with no handler left only files.
Now it takes a status of 0 or an operator's request to end. The rest are crashes, and are undone.

`cp` asks the running guest, in one callback. Reading a witness instead would pause nobody and work on a halted workload, but needs a second image in memory for one log file.

## Faults aimed at real hosts

A proxy with a `main` got 30 MiB from its client, and 30 MiB or 3 kB from the connection that it dialled. Each end shut its side after sending, and neither read until the faults were over.
In one run each, the primary was killed 2 ms after the request to dial, was frozen while the windows were shut, or was killed with its standby after one half-close. Both gateways were then replaced by new processes.
Every byte and both ends arrived, and the dial was made once.
