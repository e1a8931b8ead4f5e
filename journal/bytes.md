# What a byte costs between the guest and its replicas

Figures are from 32 vCPUs of AMD EPYC that others were using too, and from single runs unless a range is given. Runs of one build differed by up to 20%.

## A request

With five guests on eight cores, each offered 100,000 requests a second, gateways, hosts, witnesses and standby took 7.7 to 9.1 µs a request in 0.3.2
(five runs). By `perf`, zstd was 2.4 µs of that, the gateways' TCP 1.2, TLS 0.9, the standby's misses in the TLB 0.5, and all copies in user space together 0.5.
The first guess, that the fifteen copies of a reply matter, was wrong: most stay in the cache. XXH3 already picks AVX-512 at run time, and takes under 1%.

`experiments/stream_methods` sends the matcher's streams through each method. A cell is a request's bytes, and its µs to pack and unpack.

| Requests an epoch | Stored | LZ4 | LZ4, acceleration 8 | zstd -7 | zstd -1 | zstd 1 |
|---|---|---|---|---|---|---|
| 3 | 521, 0.3 | 364, 1.9 | 481, 1.1 | 428, 3.3 | 346, 4.8 | 290, 12.4 |
| 25 | 499, 0.1 | 273, 1.6 | 340, 1.1 | 313, 2.3 | 233, 3.2 | 186, 5.2 |
| 400 | 469, 0.05 | 225, 1.3 | 257, 0.9 | 252, 1.6 | 191, 2.3 | 146, 2.8 |

A byte sent costs 3 to 4 ns: it is encrypted twice and decrypted twice, at 2.1 GB/s, and passes the kernel and the disk. So LZ4 saves 1 µs at best and costs 1.3,
and would be a new stored format. Storing wins wherever there is room, and every replica reads it already.

| Build | µs a request | Of which hosts, witnesses and standby | Bytes a request |
|---|---|---|---|
| 0.3.2, twice | 7.7, 8.1 | 5.7, 6.3 | 180 |
| Always zstd | 9.2 | 7.1 | 144 |
| As shipped | 7.5 | 5.6 | 273 |
| Always stored | 7.1 | 4.9 | 478 |
| Always stored, on OpenSSL 3.5 | 6.0 | 3.8 | 455 |

The aim of half is missed. Debian 12's OpenSSL 3.0 does AES-GCM at 2.1 GB/s here, and 3.5 at 9.3, since it uses VAES. A record layer of our own
over a second library would gain about as much. It was not built. [A provider](cheaper-bytes.md#the-cipher) came later.

## When to store

`pacing::Headroom` allows it while the guest's raw output is under an eighth of its granted rate, and under what the slowest replica really takes.

- The first version compressed for a second after any sign of a short link. On saturated cores those signs never stop, and it stored a seventh of the requests.
- Ignoring what replicas take saves 0.4 µs more. But four of five guests were then throttled by their windows, and a slow disk or a lone guest's
  link shows in no other way. As shipped, about two fifths of the requests are stored in that overload.
- A link that is short only without compression looks wide with it. So the time until the next try doubles.

Twenty guests with `--burst` on saturated cores had a p99 of 248 ms as shipped and 299 ms with zstd always, once each, and the same CPU. That is within the noise.

## A dirtied byte

Two guests on 2.5 Gbit/s, with 128 MiB each, witnesses on tmpfs and `--log-limit 600MiB`. The parts are from `perf`, in ns for each dirtied byte.
The roofline is an estimate of what the same machine's memory and OpenSSL 3.5 would allow, with the records' zstd as it is.

| Part | Records | Noise | Roofline: records, noise |
|---|---|---|---|
| Guest, with its own work | 1.8 | 1.1 | 0.9, 0.4 |
| Codec and copies on the primary | 2.0 | 1.1 | 1.3, 0.3 |
| TLS, four times | 1.0 | 1.9 | 0.2, 0.4 |
| Kernel: TCP and wake-ups | 1.2 | 2.1 | 0.4, 0.8 |
| Standby's decoding | 1.0 | 0.4 | 0.7, 0.1 |
| Log | 0.4 | 0.6 | 0.1, 0.3 |
| Merge: before, and now | 4.7, 1.3 | 4.2, 1.0 | 0.6, 0.4 |
| In all, by the kernel's count: 0.3.2, and now | 10.1, 9.0 | 12.2, 9.1 | 4.2, 2.7 |

The merge's first figure is from a run with `--log-limit 400MiB`, which merges more often. By the hosts' totals, it was about 2.5 and 3.9 at this limit. Half is missed here too.

The merge was furthest from its roofline. It decoded every whole page, copied it five times through a scratch file, decoded the old block, and started two
threads for each MiB. Now a dense entry stays in the log, and is decoded only if no later one has replaced it. A guest that overwrites nothing within a log
gains less: its log is read twice. Snapshots still sort everything, since they must outlive the log's files.

| Smaller change | Gain |
|---|---|
| Narrow columns by AVX-512 | About a fifth of the records' time before zstd, with the same bytes |
| Frames built where direct I/O writes them | The log's thread spends 0.02 core on copies at 300 MB/s of noise, and did 0.04 |
| Zeroing a fast log's segments in steps of up to 256 KiB | A quarter of the writes and wake-ups. [Earlier runs](witness-disk.md#zeroing) hint at a longer p99 for such steps, so slow logs keep 64 KiB. |
| A replica acknowledges before it applies | Takes the decompression of earlier replies off the reply's path; not timed alone |

A standby still decompresses replies that are confirmed already, if they came compressed: their sizes lie inside the stream.

## A request's bytes on 0.4.0

A matcher's request takes about 480 bytes with no effort, and 150 to 290 with it, depending on the size of its epoch.
So twenty matchers send their standby 2 Gbit/s while the link has room, and 0.8 once they must compress.
