# Room for the checkpoint, and for a takeover's sockets

A checkpoint holds all output that its clients lack, and no budget knew that. Three slow readers filled both witnesses' disks for good (bug [11203](bugs/bug-11203-slow-readers-fill-every-disk.md)), and so did one pipeline of reads ([11204](bugs/bug-11204-large-epoch-fills-every-disk.md)).
A standby booked no descriptor for the connections that it would inherit ([11207](bugs/bug-11207-takeover-runs-out-of-descriptors.md)).

All three have one shape. The primary admits what another host must keep, and that host finds out only when refusing is too late: a reset must be committed, and a full disk commits nothing.
So the primary now **books** its needs with each replica, the replica answers with the most that it could keep, and the primary holds its clients to the smallest answer. [The manual](../docs/sizing.md#clients-output) has the limits.

## Who knows the checkpoint's size

A merge writes the whole checkpoint into a new manifest, uncompressed. The log says little of that size: 60 MiB of zeros take no room there. These were worked out on paper.

| Option | Verdict |
|---|---|
| The witness follows the streams | It now skips them. It would parse each connection's changes on the path of every reply |
| The witness always reserves all that it offers | No message to it is needed. But merges on a disk of the manual's size would come a third more often, for every workload, and images over 330 MiB would lose their renewals |
| **The primary tells it, in steps of 2 MiB** | Chosen. A workload whose clients keep up books nothing |

A merge may end at any entry, so the witness keeps the largest booking since its manifest's. It loses those in a restart, and a primary of 0.6.0 makes none. A merge that then finds too large a checkpoint at its end takes the whole log in its place, since output passes.

## How much to offer

A checkpoint of C bytes can be on one disk four times: in the manifest, in the next one, in the log, and spilled by the primary on that host. So a witness offers a quarter of its share of the room beyond the images.

| Share | Verdict |
|---|---|
| Half of what the others have left, as for other files | More generous to one busy workload. But twenty that spike at once are each offered the same bytes, and an epoch that has been passed on cannot be taken back |
| **An equal part for each witness** | Chosen. It holds whatever the timing. It costs a busy workload among idle ones |

No limit falls below 16 MiB for an epoch. A disk that others have filled offers nothing, and must not make each callback a crash.

## The message

A new kind of message would close a link to 0.6.0, and a new version of the link was more than four numbers need. Two kinds have been read and ignored since 0.4.0, so they carry these. A replica only ever answers, so a primary of 0.6.0 hears nothing new.

## Descriptors

Each address had a quarter of the host's limit, however many there were. Now all share three quarters, standbys included, and each gets two thirds of what the others leave. Equal parts would not do here, since a connection cannot be taken back when another workload arrives.
Addresses that grow at once can overshoot by what connects in 10 ms and a round trip, for which half of the reserve is slack. Whatever is booked, a takeover leaves the last sixteenth alone, so a host can always reach its replicas.

**The limit of an address fell from 65,536 connections to 8,192** (bug [16200](bugs/bug-16200-full-address-pauses-too-long.md)). A takeover makes each socket again, in about 55 µs. With 8,192 a kill lost none, and paused a client for 0.77, 0.81 and 1.5 s. Other tests shared the cores in all three runs, and most of them in the last. So the limit leaves little slack.
The machine allowed a process 20,000 open files, so nothing larger was run: not two full addresses on one host, nor the packaged limit.

## What it does not do

- An epoch's changed pages are not limited. They are at most the image and 32 MiB, for which the manual's three images have room.
- A timer that twice sends more than the limit halts its workload, as one that outgrows its own host does.
- Hosts that share a disk each offer all of it.
- A new primary has no limit until its witnesses' first answers, a round trip later.
- A silent gateway whose output outgrows its part holds the other gateways' clients until it is retired, which takes 5 s.
- Parked input is booked, and so leaves less for an epoch. But only its loans are bounded, at 64 MiB.
