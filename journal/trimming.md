# Trimming a journal

Files are in the heap. At 25,000 orders a second, a journal of 40 bytes an order fills the half of 256 MiB that files may take in two minutes. Then every order failed, and `status --check` passed.

## Who decides that bytes may go

Trimming deletes the replicated copy, so the check must be where the bytes are.

| Option | Verdict |
|---|---|
| The command keeps an offset in a file beside its copy | That file and the copy can part: by a crash between two writes, a restore of one, or a move |
| The guest keeps the offset that was acknowledged | A copy of the right length with other bytes passes |
| **Each request has the copy's length and digest, and the guest compares** | Chosen |

The guest keeps the digest of what it has freed, so it can check a copy's whole length for ever. The command has no state but the copy itself, and reads that once as it starts.
Every case then needs no rule of its own: a lost answer, a failover, a short or foreign copy, a rotation, and a history that went back and grew again. The digest has 64 bits, which guards against accidents and not against a forger, who would have the cluster's secret anyway.

An answer is output like any reply, so a follower never sees bytes that a failover could undo. A trim that a failover undoes is made again by the next request.

## What the check does not settle

- **A second trimmer** always has a whole copy, or it could not trim. But the operator may think that the other one is the copy. So a file belongs to one machine and path for 30 s after its last request. A claim for life would have barred moving the copy.
- **A preallocated journal** ends in zeros that the program has yet to write. A follower would copy and free those, and the program's next write would fail. So a file that has ever grown or changed otherwise than by appending is not trimmed, until it is emptied. A restart carries that mark on.
- **A failed sync.** Linux then goes on showing pages that are on no disk, and the next follower's digest would count them. The command cuts the copy back before it ends.
- **A write into the freed part** could be kept only with a record of which bytes are known. It fails, like a read.

`Contents::read` ends the guest if any path that was overlooked asks for freed bytes. A restart's stream has version 2 if a file is trimmed, since a program of 0.5.0 would load the freed part as a hole of zeros.

## Half an hour

`tests/ops/desk-day` ran `examples/desk.cpp` in 256 MiB, at 25,000 orders a second for 30 minutes, through 52 kills of its primary's host. The followed journal's 1.9 GB were the 45 million confirmed orders, byte for byte, and the heap stayed at 11 MiB.
No datagram came out of order, but 6% did not come. The cluster, the client and a receiver in Python shared two cores with compilers and other tests, so the receiver's socket is the likely cause; that was not measured. In 40 s on twelve cores, 50 of a million were missing after three failovers.

It ran again on 84052eb3, after the scheduler's changes, on four cores that other tests shared. It kept its rate through 55 failovers, in 11 MiB, and the journal was exact. Of 45 million datagrams 4,329 were missing, which is 79 for each failover. None was out of order, and the receiver's socket never overflowed. So the 6% did not come back.

## Copying a file in

An event has at most 64 KiB, so an upload is staged under a random id, and takes its name with the last piece. Each piece may come twice. The command therefore sends it again after any failure, and a failover needs nothing more.
