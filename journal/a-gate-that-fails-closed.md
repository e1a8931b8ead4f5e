# A gate that fails closed

In 0.6.0 a socket's ACK left unless the filter stopped it. Model testers switched the filter off in four ordinary ways, and lost acknowledged input each time (bugs 10101 to 10103). The filter also took SYNs before the host's firewall saw them (10104).

## What keeps an ACK in

| Option | Verdict |
|---|---|
| Look at the filters each second | No. It leaves a window, and knows only the tools of today |
| Attach by tcx, in front | No. It needs Linux 6.6, and the next tool goes in front of that |
| A network namespace for the sockets | No. It needs `CAP_SYS_ADMIN`, and hides clients from the firewall |
| A device of ccr's own, or an alias address | No. The firewall's `iif` or `daddr` would change |
| A TTL of 1 | No. That reaches the segment |
| **Inner numbers** | Built |

Sockets and the owner's own segments use sequence numbers with the top bit turned, in both directions. Only the filter turns them back, in SACK blocks and ICMP quotes too. Whatever goes around it lies 2 GiB outside the client's window. That holds for the kernel's own resets, by any card (13201). The wire and the records are unchanged, so connections move to and from 0.6.0.

The filter trusts the sending socket, by its cookie, and not the packet's mark. A firewall may change a mark, and an earlier socket of the same ports may have a segment waiting for its neighbour.

## The firewall

Each SYN goes through routing and netfilter to a listener, the door, whose socket filter captures and drops it. So conntrack sees a whole handshake. An inherited connection is entered there as established. A client on the host itself skips the door, since the kernel would refuse its source.

Table 3271 has only the workloads' addresses. Its rule moves ahead of others only when the kernel says that a packet would go astray: at priority 0 it would, by reading, reverse the order of wg-quick's rules.

A prototype removed 0.6.0's default route each second. That would have cut off a process of 0.6.0 on the same machine, as in an upgrade in place. It also asked the kernel from the primary's thread, which can wait for another tool's lock. The host's chores now do that.

## What the firewall's tracking is told

We had guessed that a SYN through netfilter was enough for conntrack to follow the rest. A model tester found four ways in which it was not, three of them regressions.

| Packet | What conntrack made of it | Now |
|---|---|---|
| A goodbye, with no socket (13507) | A connection from the address, against which the port's next SYN was invalid | An entry in TIME_WAIT comes first, unless there is one |
| A client's segments on a bridge (13502) | The wire's numbers one way, and inner ones the other | Each socket's entry is established and liberal |
| A stale reset between a SYN and its socket (13505) | A closed connection | The same |
| A dial's SYN (13504) | A flow to masquerade | An entry in SYN_SENT comes first. Netfilter translates no entry that exists, but the firewall still takes it for new |

| Option | Verdict |
|---|---|
| Delete the entry after a goodbye | No. It may be a new SYN's by then |
| Replace each accepted client's entry, as an inherited one's | No. That drops the marks which the firewall gave it, and makes a flood's half-open connections assured. It is changed in place |
| `notrack` rules of ccr's own | No. A firewall that admits only what is established would drop everything |

Left: the recalled SYN of a finished connection leaves an entry for 120 s, by which a client that was banned since got in once.

## The address is not local

ufw drops a new packet unless its destination is local (13501). `addrtype` and `fib daddr type` ask the local table alone, with no mark. The kernel also sends no ICMP error from an IPv4 address that is not there (13506). Both are open.

| Attempt | Verdict |
|---|---|
| A route in the local table | Tried in a namespace. The kernel then answers ARP for the address, and resets what arrives, with the wire's numbers. A host whose filter has gone would take the address and end its clients' connections, so the gate would fail open |
| That route, behind a rule that hides it | On paper. The local table's rule has priority 0, so ccr would have to delete and add the host's own. Any tool that removes foreign rules then bares the route |
| Give the SYN the host's address | On paper. Rules that name the workload's address would no longer judge it |
| Let SYNs skip the firewall again | That is bug 10104, which is worse |

The manual gives the one line that ufw needs.

## The canary

Safety needs no check, but an operator must learn why clients wait. Ten times a second each host sends a frame out through all filters and back in. Each filter counts it, and one that misses it is attached again. A host whose own filter keeps missing it is refused as a standby, and reported.

**It makes no primary give way.** The prototype did, and also rehearsed a client through the firewall. Banning the only routed client on all hosts then moved the primary 12 times in 15 s. A move needs the other host to pass the same proof, which is not built, so the rehearsal was left out.

## The lock

Any user could take the abstract socket that said who owns a filter (10204).

| Option | Verdict |
|---|---|
| Ask the holder's user | A socket that does not listen tells none, and two hosts would then have no lock |
| A name made from the secret | `/proc/net/unix` shows it |
| A file | The unit may write only its own folder, and hosts of one machine share none |
| A packet socket's fanout group | Closing one takes 20 ms |
| **A TCP socket in repair mode, from an address that is not the machine's** | Built. Its ports and addresses are unique, only a capability makes one, and it dies with its process |

The old name is still taken if it is free. It counts only beside a filter of 0.6.0's, so a user can still block an address on a machine where such a process was killed, until that filter is deleted.

## What it costs

These are the filters' µs for a request of `Measurement.DISABLED_CostOfARequest`, by the kernel's BPF statistics. The runs alternated, on four cores of a crowded virtual machine, so only their ratio says much.

| | Leaving | Arriving | All, in each of three runs |
|---|--:|--:|---|
| 0.6.0 | 2.2 | 2.0 | 3.5, 4.6, 4.5 |
| Now | 2.0 | 2.8 | 5.1, 5.1, 5.0 |

That is 12% more by the medians. The prototype took 15% more on a quieter machine, 1.96 µs against 1.70. The primary's own CPU time differed by less than the noise. Neither figure has the canary's filter, which passes a client's packet on at once.

Loading a filter takes about 280 ms of CPU, against 130. A standby does that ahead of time.

The first build of the recall's challenge was refused: its chain of calls took 528 bytes of stack. By reading, kernels before 6.9 round each frame up to 32 bytes, and would count 544 for 0.6.0's too. The longest chain is now 416 by that count. No older kernel was run.
