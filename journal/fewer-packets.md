# Fewer packets in a burst, and why the p99 did not follow

This goes on from [rhythm.md](rhythm.md). By address, a burst was slower than through gateways, and the aim was half of theirs. **It is still slower.** One small change ships.

Runs are `bench/rack --guests 20 --burst` with 256 MiB resident, on 32 vCPUs of EPYC family 25 under Linux 6.18, whose sockets use BBR. A temporary build changed its way between bursts 2 s apart, in random order.
A cell is the median of three to five bursts. Its p99 is of the worst 100 ms, which is above a whole run's, and "a / b" is the median server and then the worst.
Single bursts differ by a third, so **a difference under a sixth is noise**. Each sitting had another machine. The build's counters cost the address a little, and gateways less.
`attempts/burst-windows.patch` applies to faf93eb5. It has the switches, `experiments/burst/slots` to time them, and the profiler.

## Where the cores go

One profile each, of 160 ms from 30 ms into a burst. The offer is two million requests a second, so a core is 0.5 µs a request. On one machine a send includes the other side's receiving.

| Cores of 32 | Gateways, disk | Address, tmpfs | The same, with shut windows | Address, steady, disk |
|---|--:|--:|--:|--:|
| Client: user space | 2.6 | 2.6 | 2.9 | 1.3 |
| Its sends | 4.5 | 5.9 | **2.2** | 5.8 |
| Its other calls | 0.9 | 1.0 | 0.7 | 1.8 |
| Primary: user space | 2.7 | 3.7 | 3.6 | 2.7 |
| Its kernel | 1.4 | 5.8 | 6.2 | 6.1 |
| Guests, with the gateways | 12.1 | 7.6 | 8.0 | 3.1 |
| Standby | 1.7 | 1.8 | 1.8 | 1.0 |
| Witnesses | 1.9 | 1.3 | 1.4, and 1.6 to make a segment | 2.3 |
| **Idle** | 3.0 | 1.4 | 2.8 | 7.0 |

No function has a core. In the primary, splitting lines takes 0.8 and copies 0.6. The filter and its look-ups take 0.5 in all, and epoll 0.3. So neither io_uring nor a cheaper filter has much to win.

| Stage, as a mean in ms | Gateways, disk | Address, disk | With shut windows | Address, tmpfs, a good run |
|---|--:|--:|--:|--:|
| The client is late in sending | 13 | 22 | 13 | 11 |
| Read to entry, counted up to 40 | 14 | 15 | 14 | 5 |
| An epoch's first reply to its release | 14 | 19 | 18 | 6 |
| **p99** | 110 / 168 | 132 / 197 | 138 / 200 | 77 / 112 |

The last column is of another sitting. The wait in a socket was not counted.

**The roofline.** With free packets, the client, the guests, the coding and the replicas would still take 20 cores. Packets take 9 to 12 more, and up to 3 stay idle while threads queue elsewhere.
So a burst is at the machine's limit, and each stage's wait is a wait for a core or for the one disk. No replication had 21 / 98 in the first sitting, where gateways had 112 / 157. Half of that is less than the floor's worst server.

## What ships: a steady flow is not sampled

[`Ration`](greedy-clients.md) cuts a read that exceeds its connection's window to a sample of 64 bytes, which grows eightfold with each round. The busiest session has 7% of a server's requests, and fills its 16 KiB in 15 ms of a burst.
So one late read cost it three more rounds, just when rounds were long. On cores that were far too few, a server took six samples in a burst. Its busiest session then had 7% of the slowest requests, against 1% with no samples.

A read now passes whole if it is at most eight times what that connection has lately had answered in as long a time, and at most eight windows. After a rest of 100 ms it is sampled as before.

| p99, ms | Before | After | No samples at all, and a window of 512 KiB |
|---|--:|--:|--:|
| Address, tmpfs, with 8% of the CPU stolen | 170 / 271 | 154 / 239 | 135 / 204 |
| Address, disk | 147 / 203 | 143 / 225 | |
| Gateways, disk | 115 / 162 | 110 / 168 | |
| Two guests on two cores of family 26, 20 bursts each | 116 / 127 | 80 / 87 | |
| The same at 19,000 requests a second, 16 bursts each | 76 / 88 | 51 / 58 | |
| The same at 25,000 with 20 sessions | 25 / 29 | 25 / 31 | |

**In the rack that is within the noise.** On two cores it gained a third twice, but samples do not explain that: only two of those 36 bursts had any before the change, and none after.
In the rack a burst's median count was 0 to 3 either way. The window also grows while earlier input is under way, which was not counted.
Its price is that a flow which turns costly after a pause of under 100 ms may pass up to eight windows, where it could pass one.

## What lost: a shut window, so that a client's kernel joins its requests

A client sends a packet for each request unless it is late. So in a surge the primary shut a connection's window at each read, with one bare ACK, and the reply opened it. That is Nagle's rule, imposed by the receiver.
A *round* also kept the window shut, and the reply back, for a fixed time. The primary looked at its sockets every millisecond.

| | Client's segments for 100 requests | Its µs a request | The primary's | p99, tmpfs | p99, disk |
|---|--:|--:|--:|--:|--:|
| As shipped | 49 | 7.8 | 7.6 | 154 / 239 | 143 / 225 |
| Shut until the release, and epochs of 8 ms | 38 | 6.0 | 9.1 | 156 / 281 | 137 / 230 |
| A round of 16 ms | 36 | 5.8 | 9.0 | 139 / 196 | 152 / 202 |
| A round of 24 ms | 34 | 6.0 | 8.6 | 157 / 237 | 147 / 214 |

The counts are of the disk's run, over the half second around a burst, whose calm part has about 27 of the segments. So in the burst itself the client sent half as many or fewer.
But the joined segment is sent, received and answered inside the primary's own send, on the thread that already limits its server. The rest of the saving became idle time.

The first sitting had promised more: 86 / 133 against 100 / 145. Three later ones did not repeat it. Before the change to `Ration`, rounds took a disk's 168 / 260 to 249 / 375. I blame samples, but did not count them there.
It also shrinks a window, which RFC 9293 discourages, and would cost a distant client a round trip. On separate machines it would spare the primary packets, which was not measured.

## What else lost

| Way | p99 with it | Without |
|---|--:|--:|
| No boost | 159 / 274 | 100 / 145 |
| A boost for the guest alone | 171 / 266 | 100 / 145 |
| Five steps in place of ten, with a disk | 147 / 219 | 143 / 225 |
| CUBIC for the address's sockets; with a disk | 100 / 166; 142 / 206 | 100 / 145; 132 / 197 |
| The same, steady | 14.3 / 16.0 | 15.6 / 16.7 |
| Steady, a read every millisecond and epochs of 3 ms | 15.2 / 17.6 | 15.6 / 16.7 |

These have ten guests on twelve cores of family 26 under Linux 7.3, with tmpfs, and five or eight bursts each. The machine's other cores were busy.

| Way | p99 with it | Without |
|---|--:|--:|
| Replicas at 19 steps, with slices of 0.2 ms | 64 / 100 | 65 / 87 |
| And slices of 1 ms for the primary and 6 for the guest | 76 / 118 | 65 / 87 |
| Everything at 19 steps | 71 / 118 | 65 / 87 |
| A read every 8 ms, released or not | 80 / 124 | 65 / 87 |
| Shut windows, with a round of 16 ms | 65 / 90 | 65 / 87 |
| A step for each 3 ms between reads | 84 / 117 | 80 / 127 |
| Reads at least 12 ms apart | 83 / 121 | 80 / 127 |
| No boost | 105 / 184 | 80 / 127 |

A boost only moves the wait. With none, the client is 3 to 6 ms late and the replicas answer late. With ten steps, it is 8 to 27 ms late. The fixed boost stays, since nothing beat it.

With seven guests on those twelve cores, which is about the rack's share, the burst had 21 / 24. So faster cores take it off the limit.

## Not built

| Idea | What is known |
|---|---|
| Sends on a second thread | It saves no CPU. But gateways keep the sockets off the primary's thread, and shut windows may pay once it does not carry their cost. Try this next |
| The primary's loop starts the home log's write | Both witnesses' loops together are 1.4 of the steady rack's 25 cores, and the far one is last almost as often |
| Deleting `StandingQueue` or `Contention` | Neither was switched off. Compression began in one of these runs with a disk, and another was unprotected for 0.14% even with `Contention` |
