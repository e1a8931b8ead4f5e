# Greedy clients

On 0.3.2, `bench/greedy` kept a modest client waiting for 2.8 to 3.6 s in each of its cases, and left the gateway at 1 GiB. A gateway read 64 KiB from
any client that had it, and that much input asks for 200 MB. It then stood in one ordered stream, and its output in the link, the replicas' logs and the way back.

## Where to hold input back

| Option | Verdict |
|---|---|
| The host reorders a gateway's input | A checkpoint holds one offset for each gateway, so holes would need a new stored format. The host also learns the cost only after the guest has begun. |
| The runtime delivers slices, and parks the rest in the guest's memory | It is the only place that sees the cost in time. But it does nothing for guests of version 1, cannot see whether the client reads, and R10 and upgrades would have to know of parked input. Not built. |
| Stop reading a client that has output unread | The first read does the harm. A client that writes everything before it reads would also hang for good. |
| A fixed window | 100,000 orders a second need 20 to 200 KB, and the GETs must stay under 100 bytes. |
| Shrink a window when its round trip grows | Round trips also grow when cores are short, just when a hot session needs its window. Not built. |
| **A window that is earned, a sample of each unexpected burst, and turns for costly input** | Chosen: `pacing::Ration` and `pacing::Turns`. It changes no format. |

The primary now reports input only with the last of its output. Before, the report came with the first piece, which made a costly round look cheap.
The progress in an Output, less a gateway's own offsets, tells it whether other gateways have traffic.

The matcher needed its own bound, since one message of 80 bytes can ask for its whole history. Search and sending both go in steps of 32 events, on a shared credit.

Wrong at first: a sample was averaged with the connection's past, which hid its cost. And a costly client took its own earlier requests for other clients' traffic.

## Figures

`bench/greedy --seconds 2.5`, one run each, on a VM of 32 cores with other benchmarks on its other cores. Waits of the modest clients, in ms. There were no failovers.

| Case | 0.3.2, longest | 8 cores: p99 alone, p99, longest | 3 cores | The greedy client, on 8 cores |
|---|---|---|---|---|
| Reads nothing | 3586 | 3.2, 2.6, 4.6 | 3.0, 3.9, 10.7 | Disconnected after 2 s |
| Twenty slow readers | 2830 | 1.6, 4.2, 8.7 | 2.2, 4.8, 36.8 | None dropped |
| One fast reader | 3555 | 3.1, 5.9, 9.3 | 3.8, 7.7, 18.7 | 60 MB/s; 352 on 0.3.2 |
| 400 ResendRequests | 3254 | 6.6, 6.3, 10.1 | 7.9, 15.6, 23.0 | 43 MB/s |

The column for 0.3.2 is from a busy machine. The gateway peaked at 93 MiB, and was back at 26 MiB within 10 s.

Ordinary clients, with the gateway's change alone. Medians of four alternating runs on 8 cores; single runs differ by up to 15% from their median.

| Load | Before | After |
|---|---|---|
| 200 sessions at 50,000 a second: the gateway's CPU a request | 13.5 µs | 13.4 µs |
| One session that bursts to 100,000 a second: p99 | 7.5 ms | 7.0 ms |
| One session with 2,000 in flight, requests a second | 228,000 | 204,000 |
| `SET`, 50 clients with 16 in flight | 415,000 | 398,000 |
| `SET`, one client with 1,000 in flight | 791,000 | 713,000 |
| `GET` of 1,000 bytes, 200 in flight | 116,000 | 113,000 |
| `GET` of 64 KiB, 16 in flight, within a second of other traffic | 3,010 | 2,080 |

The last row takes short turns, by design. The two losses of 10% lie within the runs' spread, but were not shown to be noise.
Sending replies from the link's buffer, and dropping two of three lookups, gained nothing measurable beyond paying for the accounting.

## A backlog starved single connections

In `enough-share-given-witness`, single connections were silent for up to 2.4 s while their neighbours were answered. The turns were the suspect, wrongly.
The replies' serial numbers showed runs of up to 63 requests from one connection. The window knew only two rounds, older and newer, so it opened in jumps.
All that had been held then entered the stream as one piece, which the guest answers as a whole.

| Option | Verdict |
|---|---|
| Let every small read pass | A greedy client need only write its requests one by one. Not built. |
| Grow the window with time | A greedy request that is slow to answer would earn more of its kind. Not built. |
| Estimate the answered part of a round from the stream's offset | It needs no list, but grants room before the cost is known. Not built. |
| **Free each piece as it is answered, with one factor of growth** | Chosen. The pieces in flight stay as many and as evenly spread as they came. One piece in flight allocates nothing. |

| | Before | After |
|---|---|---|
| `enough-share-*`: longest run from one connection | 63 | 4 |
| The same: longest silence | 1.67 s | 0.60 s, at the host's loss |
| `Backlog` unit test, at 3.2 and 6.4 times the guest's capacity: longest silence | 8.8 and 14.6 s | At most 0.16 and 0.32 s |
| `bench/greedy`, two runs each on 8 cores: the others' worst p99, and longest wait | 5.4 and 17.9 ms | 5.4 and 23.0 ms |
| `Ration` alone, for a request: with one in flight, and with three | 15 and 13 ns | 19, and 23 to 41 ns |

The gateway spends about 13 µs on a request. Shifts in place of the divisions gained nothing.

A second cause showed on a link of 2 Mbit/s. A new connection's first request of 2 to 3 KB was sampled, and each of its pieces waited for the whole backlog: 8.7 s in all.
The first window is now 4 KiB and not 1. A burst of that size may ask for 13 MB. At 16 KiB, twenty new clients could ask for 1 GB.

## What is left

- A connection that goes from much cheap input to costly input within 100 ms passes one whole window, or [up to eight](fewer-packets.md#what-ships-a-steady-flow-is-not-sampled), and at most 2 MiB. Only the runtime could prevent that.
- A new connection's first request of 64 KiB takes up to 16 round trips. Its end might be followed by short requests, so its pieces grow by only an eighth.
  Behind a backlog each of those round trips is long.
