# Dismissing a predecessor's filter

## The problem

At an address a successor always outwaited the old lease, 66 ms from its last acknowledgement. That was most of a lightly loaded guest's pause of 82 ms.
Through gateways the same kill cost about 20, since [they are a fence](fencing.md#not-waiting-for-the-lease). Clients take no term, so an address had none.

## Options

| Evidence that the old primary releases no more | Verdict |
|---|---|
| A refused dial, or a reset link | A firewall gives both, while the old primary runs |
| Data that its kernel sends as the process's socket closes | Linux uncorks TCP after 200 ms, and drops what UDP has corked |
| Its filter says that the process's listener is gone | `ss -K` closes that listener too. And it does nothing for a switchover |
| A primary that yields gives up its lease | Only for a switchover, and 0.6.0 yields without doing so |
| **Its filter stops passing packets, and says so** | Chosen. It needs no verdict on the process |

Everything that a client gets from an address passes that filter, which runs in the kernel and outlives its process. So it can be for an address what the gateways are for a port.

## What ships

A **tenure** is a generation, a term and its primary's id. From that and the cluster's secret, any copy can derive two words: an **order** and a **receipt**.

1. Once a primary has released in its term, it gives its filter the words of its tenure.
2. A successor broadcasts the order for the term before its own, with each [recall](recall.md). It does not after a restore from disk.
3. A filter that has that order marks itself dismissed, and then answers with the receipt. From then on it swallows its sockets' segments, its owner's own, and claims of the address.
4. The receipt closes the successor's fence, once the recall has ended: the order is repeated behind each question, and the filter answers in turn. A peer would take the holes of half a recall for losses. Without one the lease is outwaited as before: after a machine's death, behind a host of 0.6.0, or if the frames are lost.
5. An old primary that still runs sees the mark in its next turn, and stops.

Datagrams pass no filter, so they still outwait the lease.

## Why promise 3 holds

The claim: once the primary of term T+1 has the receipt of T, no client gets output from T or an earlier term.

- **Only T's own filter can have sent it.** Sealed records form one line, so T has one primary. That makes one `Edge` in the term, and gives the words only to its filter. Nobody else sends a receipt, and nobody without the secret can guess one. A replay says something that stays true.
- **The mark comes first.** The filter sets it by compare-and-swap, and answers only if it is set. It reads the receipt before that, so a race with its owner can only give an earlier term's.
- **The mark lasts.** The owner changes its words by compare-and-swap too, and never over the mark. Only a new `Edge` clears it, after the old one's sockets are closed, and that serves a later term.
- **Earlier terms are over.** T gave its filter the words only after its own fence had closed. So each earlier lease had run out, or that filter was dismissed.
- **No sound primary is dismissed.** T's order is sent only by a copy that a sealed record names for T+1.

| The old host | Then |
|---|---|
| Has died, and its kernel still has the gates and sockets | The filter answers, and swallows whatever those send |
| Is frozen | Likewise. After a thaw, even in mid-release, what it writes goes no further than its filter |
| Is cut off from its replicas, or a middlebox has reset its links | Likewise if it hears the clients' link. Otherwise the lease is outwaited |
| Loses its filter to another tool | Its segments have the inner numbers, which mean nothing to a peer (T1) |

A packet that has passed the filter before the mark may arrive after the successor's first. It is a delayed copy of what the successor sends too, as it was under the lease.

Two things do not meet the filter. Segments that the owner itself writes to a client on its own machine have no data, and say only what is committed. And a `ccr cp` is answered over its own link, as it is beside gateways. Both end within a turn, by step 5.

## Evidence

- `Served.AFilterThatGivesItsReceiptPassesNothingMore` dismisses a primary on the real kernel that keeps its lease and goes on releasing. Its client gets neither a reply nor an ACK.
- The `Dismissing` scenarios depose a live primary and a frozen one, under the observer's check of promise 3. In `ccr-sim --address` two thirds of the seeds dismiss, and the rest lose those frames. Seeds 0 to 3,999 pass.
- The scenarios catch a successor that needs no receipt, a primary that goes on after its dismissal, and one that answers before its first release (`tests/mutations/address.toml`). The simulator's filter is a model, so its compare-and-swap is argued and not tested.


## What it gained

**A lone guest's pause fell from 81 to 85 ms to 42 to 53,** [on a quiet machine](speed-of-0.7.md). While this was built, the hypervisor took 40 to 55% of the CPU, and compilers the rest, so one build's pauses ran from 0.4 to 4 s.
The least disturbed trace is of `bench/rack --guests 1 --rate 2000 --resident 64MiB --witness-dir tmpfs --fault kill`, with 200 connections. That build recalled in slices, and took the receipt at once.

| Step | Ends at, ms | Took | The least, by estimate |
|---|--:|--:|---|
| Links close, and a redial is refused | 20.6 | 20.6 | 7, for the kernel to tear down the address space |
| The swap and its seal | 27.2 | 6.6 | 2, for three syncs in a row |
| The table is inherited, and the guest resumes | 34.3 | 7.1 | Under 1 |
| The filter is attached | 35.7 | 1.4 | The same |
| 200 sockets | 45.5 | 9.8 | 5, with the options set beforehand |
| The recall, and the first entry's syncs and note | 56.4 | 10.9 | 2 |
| **The first release** | **56.4** | | |
| The lease would have ended | 86.3 | | |

So it saved 30 ms there. It can save at most what is left of the lease at that point, so nothing in a rack whose takeover already takes over 66 ms. In the simulator a kill's or a switchover's first release comes within 20 ms.
The targets, 40 ms for a lone guest and 150 in a burst, are [both missed](speed-of-0.7.md).

## What else was looked at

These come from traces, and from one profile of a kill in a burst, at 10,000 requests a second.

- **No filter is loaded on this path.** A standby has one ready, and attaching it takes 1 to 2 ms.
- **A socket costs 50 to 65 µs.** Of 22 samples, `connect` had 9, the options 6, and the messages to conntrack 4. No one call stands out.
- **The guest is not what waits.** In the half second around the takeover it ran for 3.5 ms, and its primary's thread for 99. It took 570 page faults, nearly all in two stretches of its heap. Warming those is worth a few ms at most.
- **The recall was 29 of those 99 ms.** On a virtual network, the keeper's filter, the bridge and the successor's TCP all run in the asker's system call.
- **A recall in slices** of 1 ms is in `attempts/recall-in-slices.patch`. It lets the oldest requests be answered first. But the successor then speaks while there are holes, and peers may resend whole flights. Only a quiet machine can weigh that, so it does not ship.
- **The second swap** comes when the far witness lacks the standby's last epoch, or the stopgap log takes over 3 ms. The traces had both. The lease used to hide its cost.
- **Bystanders' waits were not traced.** Nor was the pause of 10.6 s in [the leads](leads.md): one run here had 10.9 s, but its clients had waited 4 s before the kill, for lack of CPU.
