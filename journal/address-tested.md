# An independent test of the address

Somebody who had written none of it read the code, guessed how it could lose, answer wrongly or hang, and aimed each guess at the real programs in network namespaces. Reading found four bugs, and random faults none.

| Bug | Promise | Trigger |
|---|---|---|
| [1900](bugs/bug-1900-a-late-fin-passes-an-outage.md) | R7 | A client closes early in an outage of 16 s |
| [1901](bugs/bug-1901-a-slow-switch-resets-every-client.md) | Connections outlast a power cut | The clients' switch starts 12 s after the hosts |
| [1902](bugs/bug-1902-a-closed-address-takes-input.md) | What a gateway did still happens | A client only writes, after the guest's close |
| [1903](bugs/bug-1903-a-probe-passes-for-a-syn-cookie.md) | Dialled connections survive | One ACK to a listener with SYN cookies is lost |

Three of them needed a time that no test had waited, and the fourth a kind of peer that the model lacks.

## What held on the real programs

| Tried | How |
|---|---|
| Loss, reordering and duplicates, at an MTU of 1,500 | A relay between two taps lost 1% of frames, delayed 4% by up to 700 ms and repeated 2%. Eight clients of an echo server sent 0 to 2 MB each time. They half closed, reset, read late, or had an MSS of 300 or a buffer of 2 kB |
| The same over IPv6, and without SACK, timestamps and scaling | The three runs had 2,137 connections and about 110 faults: kills, silent deaths, freezes with a thaw, cuts, switchovers, drains, resizes, SIGTERM, killed guests, two hosts at once, and power cuts. No byte was wrong and no connection lost |
| Nothing leaves before its commit | A capture while all other hosts were frozen, and another of an old owner that thawed with the clients' ARP entry pinned to it. Data, a FIN, and SYNs to an open and a closed port drew only ACKs of old input with a shut window |
| `host --take-over` | Of the primary's, the standby's and a witness's host, under echoes of 100 kB. The longest took 103 ms |
| Stored output | Six clients left 11 MB each unread through two kills and a power cut, and then got all of it |
| Long silences | Idle, deaf and half-closed clients, and one with keepalives, for 75 s before a kill and 130 s after it |
| A restart and its rehearsal | The rehearsal left the connection alone, and the restart ended it |
| A workload deleted and made anew at one address | An owner of the old one thawed afterwards, and harmed nobody |
| Sequence wrap | One connection echoed 4.6 GB, with a switchover past 2 GiB and another past 4 GiB |
| A halt | For 10 s, alone, with a kill of its host, and with a power cut. `recover --cancel-timer` kept every connection |
| `recover --as` | The original's client went on |
| Every disk and etcd went back | The client that had a later reply was reset. The idle one went on, as [address.md](address.md) admits |

With the fixes, two more lossy runs had 1,435 connections and no wrong byte. One of them failed its patience of 130 s, by [the cost of 1900's fix](bugs/bug-1900-a-late-fin-passes-an-outage.md).

## The simulator

`ccr-sim --address` runs the shipped `AddressStream` and `tcp::Service` under every fault of the other seeds, and upgrades. Half of the sequence numbers soon wrap. Its first 9,000 seeds found no fault in them. The failures were the model's: a client that waited for ever after a lost reset, and an upgrade with one witness.

Of 14 mutations of the join, three survived at first. Two needed stronger checks: that no connection has data from another generation than its handshake, and that promise 3 holds without a gateway. The third lets a frozen primary commit connections, which is harmless, since it releases nothing past its checkpoint. It was dropped.

No paced stream is simulated, so the notes of credit rest on the echo server above.

## Wrong guesses

- **`reset_all` sends resets without a commit.** It runs only after the deletion is recorded, and then nothing can be lost.
- **An upgrade starts a guest's dial ids again,** so that a dial meets an old record and hangs. The count is carried.
- **Stored output outgrows a checkpoint's frame.** The caps are 4 and 16 GiB, against 1.
- **Three IPv6 clients hung.** They crawled at 12 bytes each 200 ms. Their buffer of 2 kB held one segment, and Linux never reopened the rest of such a window. A repaired socket sends 12 bytes under the MSS, as if it had timestamps, which left that rest.

## Read, and tried less

Split lines, merges in steps, eviction, `--survive rack`, `--publish` and `cp --follow --trim` were read for losses, and none was found. Merges in steps also met 12 rounds of power cuts on disks with 40 to 120 MB free. Two clusters with hosts and a gateway of 59e814cd met 24 faults. A workload with `--survive rack` lost its rack 75 times, each just after a frozen witness, a dead standby, a resize or a switchover. No promise was broken in any.
