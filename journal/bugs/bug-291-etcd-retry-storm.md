# Bug 291: with TLS, retries kept a stalled etcd down

## The problem

etcd had TLS and one core, and stalled for 5 s. The hosts of twenty idle workloads then dialled it over 500 times a second, and it never came back into reach.

Each copy made its own calls. A call was repeated every 50 ms, each repeat took a connection, and all but the winner's were closed. So the later etcd answered,
the more handshakes it was given.

## The fix

It is below all callers, so that no loop above it can start another storm.

- **Batches** (`Batcher`). Transactions that are made together share a call: lookups, swaps, other reads, events, and the check for a restore, each kind apart.
  A batch leaves at once if it is full or none is under way, and otherwise after 1 to 128 ms.
- **Bounds** (`ConnectionPool`). A member has at most 92 requests of one process: 4 for its lease, 40 for swaps, 24 for lookups, and 12 each for other reads and the rest.
  Repeats may take only a part of each. A takeover's read goes in the next batch of lookups.
- **Paced dials.** While a member completes no handshake, the pause between dials grows from 2 ms to 400 ms times the number of members. After refusals it grows to 250 ms.
  Both have jitter. After a handshake, only leases and swaps may dial for three times as long as it took.
- **Kept connections.** A try that has lost its race goes on, so its connection stays open. At a bound, one that is 2 s old gives way now and then, since it may be dead.

## Numbers

All are from four cores of a busy machine, one of them for etcd's three members. The versions ran alternately.

| With TLS | 0.4.0 | Now |
|---|---|---|
| Real hosts, 20 workloads: in touch after a stall of 5 s | not within 20 s, three times | 1.2, 1.3, 1.4 s |
| Their dials in the stall; after it | 2,300; 530 a second | 140; 90 to 180 in all |
| `200 stall 5` | not within 15 s, three times | 1.2, 1.4, 1.6 s |
| `200 stall 30` | not run | 1.7 s, once |
| `20 none`: one host takes over 20 workloads | 0.21, 0.33, 2.0 s | 0.04, 0.06, 0.07 s |
| `20 freeze-leader` | 0.75, 0.84, 2.3 s | 0.26, 0.28, 0.31 s |
| `200 none` | stopped after 15 to 22 s | 0.44, 0.63, 1.1 s |
| `1 freeze-leader`: median and worst of five | 205, 211 ms | 205, 228 ms |
| `1 kill-leader`: the same | 200, 218 ms | 187, 205 ms |
| `1 freeze-member`, which may be the leader: the best of five | 63 ms | 55 ms |
| `1 kill-member`: the same | 24 ms | 13 ms |

The rows in code are arguments of `experiment-etcd-stall`. It makes four hosts' calls without their guests, because 200 real workloads do not fit on those cores.
Its records are smaller than real ones.

Each part was then taken out alone, with `200 stall 5`:

| Without | In touch after | Dials in the stall; after it |
|---|---|---|
| Nothing | 1.2, 1.4, 1.6 s | 130; 180 to 250 |
| Batches | 10.9, 12.2, 12.7 s | 150; 540 to 570 |
| Paced dials | 2.6, 3.5, 3.8 s | 680; 390 to 450 |
| Bounds | 2.8, 2.9, 3.5 s | 140; 340 to 440 |
| Kept connections | 1.2, 1.5, 1.5 s | 130; 200 to 260 |

Keeping the losers' connections gains nothing here, against the guess that it was the main fix. It stays for an etcd that is quick to shake hands and slow to answer,
as with a slow disk, where pacing holds back no dial. That case was not measured.

## What else was tried or weighed

- **Backoff only while handshakes hang.** Real hosts were in touch after 2.0 and 2.1 s. They made 315 dials after etcd's return, since its first answers were slow
  and each finished handshake ended the backoff. The rest after a handshake mended that.
- **A bound alone** is a queue, which [bug 44](bug-044-many-failovers-at-once.md) had tried: with etcd 0.8 s late under 45 takeovers, clients waited 18 s and a host was unlisted.
  In such a run without TLS they now wait 2.5, 2.5 and 4.2 s, against 2.0, 2.1 and 3.8 s for 0.4.0, and no host is unlisted. The difference is probably the gathering of batches.
- **HTTP/2** can end one request and keep the connection. But etcd serves its JSON API that way only with TLS, so the pool would be needed anyway. Not built.

## Tests and cost

`EtcdCrowd.*` counts through a relay. With 200 callers, 0.4.0 made 9,220 dials to a stalled etcd and 92,900 to one that hung up. Now each takes about 100.

Each process has one more thread. A call to an etcd that refuses connections may take 250 ms to fail. A batch of swaps writes `changed` even if all of them lose.
The links between ccr's own daemons are as before: each redials ten times a second while its peer is away.
