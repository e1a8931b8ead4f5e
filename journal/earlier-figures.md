# Earlier figures

The manual gives only figures of the current version. These stood in it before.
[The fleet's earlier figures](earlier-fleet-figures.md) have an entry of their own.

## 0.4.0 against 0.3.2

3858574 ran in turn with 0cf494e on 32 AMD EPYC vCPUs (family 25) and Linux 6.18, always with 0.4.0's clients. † marks a second machine, and 8c7f1f0.
The [method](../docs/performance.md#method) was the manual's, with `--bin OLD --load-bin NEW --stores declared` for 0.3.2. Cells give the median and range of three runs, and times are in ms.

| `bench/rack` with | Figure | 0.3.2 | 0.4.0 | Ratio | Target |
|---|---|---|---|---|---|
| `--guests 20 --burst` | p99 | 348 (256–356) | **203** (197–215) | 0.58 | Missed: 0.2 |
| | p99 † | 295 (295–328) | **240** (240–250) | 0.81 | Missed |
| and `--epoch fixed:25ms` | p99 | | 215 (205–221) | | |
| and `--floor` | p99 | | 33 (22–39) | | |
| `--guests 20` | p99 | 21 (21–24) | **16** (15–18) | 0.77 | Missed: 0.5 |
| | p99 † | 20 (20–23) | **22** (17–27) | 1.08 | Missed |
| | p99.9 | 29 (26–30) | 32 (22–39) | 1.08 | Met: 3 p99s |
| | Gbit/s | 1.0 | 2.2 | 2.2 | Met: 2.5 |
| and `--epoch fixed:25ms` | p99 | | 36 (34–36) | | |
| and `--floor` | p99 | | 1.3 (1.2–1.6) | | |
| `--guests 4` | p99 | 2.9 (2.8–3.1) | **2.3** (2.3–2.7) | 0.79 | Missed: 0.5 |
| | p99 † | 2.8 (2.6–2.9) | **2.7** (2.1–2.8) | 0.98 | Missed |
| | p99.9 | 7.9 (6.9–16) | 6.1 (6.0–6.8) | 0.77 | Met: 3 p99s |
| and `--witness-dir tmpfs` | p99 | 2.5 (2.4–2.6) | **0.70** (0.59–0.71) | 0.28 | |
| and `--epoch fixed:25ms` | p99 | | 29 (29–30) | | |
| and `--fault kill --tries 3` | Longest pause | 72 (69–73) | **73** (70–73) | 1.01 | Met: 80 |
| and `--fault freeze --tries 3` | Longest pause | 231 (224–231) | **234** (229–237) | 1.01 | Missed: 200 |
| A kill in a burst | Pause | | **106** (104–117) | | Met: 150 |
| Key-value SETs, times Redis's † | 1 client | 0.85 (0.82–1.62) | **1.32** (1.25–1.40) | | Met: 1 |
| | 50 clients | 1.24 (1.19–1.42) | **2.33** (2.32–2.39) | | Missed: 3 |

## The codec

    bench/codec --seed 57

runs each guest below with 1 GiB of state, sends the same epochs through every method, and checks every round trip. It takes about
ten minutes; `--kind`, `--epoch`, `--resident` and `--time` shorten it. The next three sections are from that command and version 0.3.2,
on 32 vCPUs of AMD EPYC (family 26) with AVX-512. The codec's parameters were chosen on seeds 1 to 8.

| Guest | Writes |
|---|---|
| matcher | `ccr-matcher` at 25,000 requests a second |
| scatter | three fields of a random account |
| rewrite | a page of records stored again, one in sixteen of them new |
| records, text, noise | new fixed-size records, log lines or random bytes, over the oldest in a ring |
| btree | an insert into or a delete from a sorted leaf |
| churn | a random object freed, and another allocated |
| mix | two of the above at a time, changing every 100 ms or so |
| sqlite | payments in an in-memory SQLite database |

In all but the matcher, a timer dirties `--rate` bytes of pages a second, and makes up for at most 50 ms after a stall. Each request dirties `--request-size` more.
The seed draws the records' layout and the text's words. A client's line `N` is answered with `N COUNT PAGES TIME`: the connection's replies so far,
the pages written so far, and `ccr_now_ns()`. The rates of churn and sqlite are estimates, good to about 10% from 256 MiB to 1 GiB.

### Bytes

In MB/s. Twenty guests on 25 Gbit/s have 156 MB/s each. Epochs are 25 ms long. LZ4 and zstd (level 1) take
each page alone; Remus has a 32 MiB cache.

| Guest | Dirty | LZ4 | zstd | Remus | XBZRLE 64 MiB | XBZRLE unlimited | ccr light | ccr thorough |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| matcher | 304 | 74 | 43.0 | 204 | 159 | 6.40 | 5.16 | **2.35** |
| scatter | 300 | 133 | 91 | 291 | 281 | 1.48 | 0.71 | **0.71** |
| rewrite | 300 | 217 | 162 | 292 | 282 | 17.3 | 11.3 | **11.3** |
| records | 301 | 220 | 163 | 301 | 301 | 247 | 300 | **119** |
| text | 301 | 206 | 138 | 301 | 301 | 300 | 300 | **97** |
| btree | 300 | 162 | 101 | 294 | 285 | 72 | 3.17 | **3.17** |
| churn | 319 | 177 | 101 | 269 | 227 | 7.55 | 4.93 | **3.91** |
| noise | 301 | 301 | 301 | 301 | 301 | 301 | 300 | **300** |
| mix | 299 | 215 | 164 | 280 | 278 | 167 | 167 | **98** |
| sqlite | 302 | 208 | 172 | 268 | 235 | 20.4 | 15.1 | **8.57** |

The matcher's replies add 1.1 MB/s. With epochs of 1 ms its pages take 3.24 MB/s, and the dense guests' about the same as above. SQLite's grow to 115 MB/s, against
191 under unlimited XBZRLE, probably because each transaction overwrites its journal.

The matcher takes under half of unlimited XBZRLE's bytes, and 1/67 and 1/50 of its bytes with 64 MiB. The aim of 1/100 is missed:
[no coder that we tried](codec.md#the-matchers-floor) reaches it. Records take 0.48 and 0.49 of unlimited XBZRLE's bytes here. That depends on how random their
fields are: seeds 71 to 76, with `--resident 32MiB`, gave 0.33 to 0.51.

Old contents took at most 10 MiB at 25 ms and 1 MiB at 1 ms. The unlimited cache is as large as the guest.

### CPU

Microseconds for each changed page; at 300 MB/s, 13.7 is one core. ccr's figures include the guest's comparison, but not the saving of the old page,
which is part of write tracking. XBZRLE's include its cache, except in "no lookup", where it is handed the old page.

| Guest, epoch | zstd | XBZRLE unlimited | XBZRLE no lookup | ccr light | ccr thorough | of which before zstd | ccr decode | ccr cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| matcher, 25 ms | 8.46 | 0.80 | 0.46 | 0.52 | 0.65 | 0.38 | 0.19 | 0.05 |
| matcher, 1 ms | 9.04 | 0.72 | 0.18 | 0.38 | 0.38 | 0.15 | 0.16 | 0.04 |
| scatter, 25 ms | 10.27 | 0.81 | 0.46 | 0.47 | 0.46 | 0.42 | 0.13 | 0.03 |
| scatter, 1 ms | 9.73 | 0.71 | 0.12 | 0.22 | 0.22 | 0.12 | 0.06 | 0.02 |
| records, 25 ms | 15.59 | 4.82 | 4.78 | 1.02 | 5.93 | 2.25 | 2.41 | 0.44 |
| records, 1 ms | 15.17 | 4.35 | 4.15 | 0.59 | 5.31 | 1.72 | 2.14 | 0.43 |
| text, 25 ms | 14.22 | 2.67 | 2.67 | 1.12 | 11.60 | 1.17 | 2.54 | 0.85 |
| btree, 25 ms | 12.47 | 2.61 | 2.28 | 2.05 | 2.05 | 1.60 | 0.46 | 0.15 |
| noise, 25 ms | 2.87 | 0.75 | 0.72 | 1.11 | 1.71 | 1.22 | 0.27 | 0.13 |

Text is the costly case: zstd needs most of a core to shrink 300 MB/s of it. Records cost more the less they shrink.

### Resync

For one thread.

| Image | matcher | records | text | sqlite | noise |
|---|--:|--:|--:|--:|--:|
| Ratio | 10.15 | 2.60 | 3.29 | 2.23 | 1.00 |
| Encode, GB/s | 1.27 | 0.88 | 0.42 | 0.45 | 4.67 |
| Decode, GB/s | 3.15 | 2.14 | 1.86 | 1.56 | 48.20 |

## A full link

Each row is one run of `bench/link`, on 32 vCPUs that also played every host, gateway and client.

| Case | Version | Result |
|---|---|---|
| `witnesses` | 0.3.1 | No matcher was throttled, and their p99 was 7.4 ms. Shares were within 0.4%. |
| `drop` | 0.3.2 | `protected` throughout. Latency was back 1.0 s after the link. Matchers waited 68 ms at most, and record guests 202 ms. |
| `fill-one` | 0.3.1 | A matcher of 8 GiB had a new standby in 5.3 s, and a new witness in 1.5 s. **Missed**: a neighbour's p99 went from 1.8 to 5.8 ms. |

## What hosts took

- A standby's thread took 0.2 to 0.3 core for 150 MB/s of noise, and 0.2 to 0.45 for 300 MB/s of records.
- A host that ran one matcher and one witness kept 10 to 20 MiB of its own, and up to about 45 MiB while the witness merged.
- Ten dense guests queued for up to 48 ms when 25 Gbit/s fell to 1.
- With 440 hosts, each member of etcd used about one core.

## Where a full link's cores go

This one is from 0.4.0: twice the cores that `bench/link --scale 0.5 --seconds 4 --seed 9137` took.

| Case | Guests | Primaries' hosts, with witnesses | Standby | All |
|---|--:|--:|--:|--:|
| `records` | 11.1 | 25.0 | 7.0 | 45 |
| `noise` | 3.0 | 20.0 | 5.4 | 30 |

With OpenSSL 3.0, TLS is a tenth of the first and a fifth of the second. On CPUs with VAES, OpenSSL 3.5 encrypts four times as fast.

## One machine, on versions 0.2.0 to 0.3.2

These figures are from [`bench/rack`](../docs/benchmarks.md) on one virtual machine with 32 AMD EPYC vCPUs (family 26), Linux 7.3 and one virtio disk, unless
a section says otherwise. Links are encrypted, and every answer was checked.

Each guest is a matcher with 1 GiB of a 16 GiB region resident. It takes 25,000 requests a second and dirties 310 MB/s.

### Order to reply

**This machine's speed varies by a factor of three with its neighbours.** The first table of this section and of [Failover](#failover) are from version 0.3.2 while it was slow.
The rest are from version 0.2.0 while it was fast, unless they say otherwise. Each cell has the worst server's figure for each run, in ms.

| `bench/rack` with | p50 | p99 | p99.9 | Link, Gbit/s |
|---|---|---|---|---|
| `--seconds 8`: twenty guests | 6.7, 6.7, 5.2 | **11.6, 11.3, 9.3** | 37, 13, 17 | 0.67 to 0.74 |
| `--seconds 5 --epoch fixed:25ms` | 18.4 | 31.5 | 34 | 1.05 |
| `--seconds 4 --floor` | 0.38 | 0.67 | 1.2 | |
| `--guests 5 --seconds 8` | 1.5, 1.6, 1.4 | **2.7, 3.5, 2.3** | 3.9, 4.9, 2.9 | 0.22 |

With other tests running on the machine, the p99 was 14 to 24 ms for twenty guests, 35 to 39 with fixed epochs, and 3.8 with `--floor`. Five guests had 6.0 to 8.4 ms,
31 with fixed epochs, 7.7 with `--burst` and 9.6 with `--stores plain`. The failovers below were timed then.

Two guests on six cores of that busy machine, with witnesses on tmpfs, ran for 30 minutes with no failover, and no wait over 66 ms. The two primary hosts'
own memory was 26 MiB at the start, 83 at most, and 48 at the end.

While it was fast, for the worst server, in ms. A range covers three runs with different seeds, taken in turn with the other rows. A single figure is one run.

| `bench/rack` with | p50 | p99 | p99.9 | Worst second's p99 | Link, Gbit/s |
|---|---|---|---|---|---|
| `--seconds 10`: twenty guests | 2.2 to 3.3 | **3.7 to 7.1** | 18 to 24 | 15 to 24 | 0.70 to 0.75 |
| The same with version 0.1.0's programs | 2.2 to 2.5 | 5.6 to 14.0 | 25 to 31 | 25 to 31 | 0.79 |
| `--seconds 10 --epoch fixed:25ms` | 16.6 | 28.7 | 29.2 | 29 to 30 | 1.05 |
| `--seconds 6 --floor` | 0.34 | 0.50 to 0.51 | 0.61 to 0.62 | 0.51 to 0.52 | |
| `--seconds 10 --resident 128MiB --witness-dir tmpfs`, twice | 2.1 | 3.2 to 3.3 | 4.2 to 6.0 | 4.7 to 6.0 | |
| `--seconds 240`, in which all twenty witnesses merge on the one disk | 2.8 | 6.1 | 15 | 41 | 0.72 |
| `--seconds 8 --burst` | 2.7 | 287 | 319 | 315 | 0.88 |
| `--seconds 6 --stores plain` | 7.0 | 71 | 76 | 75 | 0.97 |
| `--guests 10 --seconds 8` | 1.5 | 2.9 | 14 | 13 | 0.44 |
| `--guests 5 --seconds 8` | 1.2 to 1.3 | **1.7 to 1.9** | 1.9 to 3.6 | 1.8 to 2.9 | 0.22 |
| `--guests 5 --seconds 4 --epoch fixed:25ms` | 15.9 to 16.1 | 27.9 to 28.2 | 28.2 to 28.4 | 27.9 to 28.2 | 0.26 |
| `--guests 5 --seconds 4 --floor` | 0.33 to 0.34 | 0.48 to 0.49 | 0.57 to 0.61 | 0.49 to 0.51 | |
| `--guests 5 --seconds 8 --burst` | 1.2 to 1.4 | 2.8 to 3.6 | 3.6 to 5.0 | 3.5 to 4.7 | 0.24 |
| `--guests 5 --seconds 6 --stores plain` | 1.4 to 1.6 | 2.7 to 12.2 | 4.0 to 18 | 3.3 to 17 | 0.22 |
| `--guests 1 --seconds 4 --rate 500` | 0.52 to 0.55 | 0.83 to 0.96 | 0.94 to 1.2 | 0.87 to 1.1 | |
| The same with `--floor` | 0.10 to 0.12 | 0.36 to 0.37 | 0.46 to 0.48 | | |

Each run had 1 to 4 s of warm-up, and the first run on a fresh machine was discarded. The 240 s run's copies were not compared, because twenty
witnesses then filled the disk.

**Twenty guests need more cores than this machine has.** It also plays every client and gateway, and their TCP takes a third of the 23 busy cores. Beyond
that number threads queue for a core, so the tick lengthens from 0.5 ms to about 1.4. Bursts and plain stores at twenty guests need more cores than exist,
and a backlog builds. The p99.9 comes from stalls of 10 to 40 ms. Other programs on the machine cause some, by running and by writing to the
witnesses' disk, and the rest are unexplained.

| | 5 guests | 20 guests |
|---|---|---|
| The guest's pause for an epoch, p99 | 0.07 to 0.09 ms | 0.42 to 0.77 ms |
| The standby's cores | 0.7 to 0.8 | 1.7 to 1.9 |

With 16 GiB resident, the pause's p99 was 0.32 ms in the worst sample of a run of six failovers and resyncs.

One matcher's highest rate (`--guests 1 --closed-loop --seconds 3`) is 431,000 to 499,000 requests a second. That is 101%, 83% and 77% of the rate with
`--floor` in the same three rounds.

### Against the baseline

The first version that ran a rack is commit e87ddb3. It and this version ran in turn, each with its own `bench/rack --seconds 8` and new seeds, on a slower and
noisier machine: 32 AMD EPYC vCPUs of another host. Each cell has the worst server's p99 in three runs, in ms.

| Guests | e87ddb3 | 0.3.2 |
|---|---|---|
| 5 | 6.0, 6.7, 7.6 | 3.8, 4.3, 4.7 |
| 20 | could not start twice, 79.9 | 19.2, 32.3, 35.3 |

The same on another machine of that kind, against the last release, with `--seconds 6`:

| Guests | 0.3.1 | 0.3.2 |
|---|---|---|
| 5 | 4.9, 3.6, 5.5, 6.0 | 4.2, 4.3, 5.0, 4.3 |

That difference is within the noise. Those machines are far too short of cores for twenty.

### Failover

| `bench/rack` with | Pause | Until p99 is back | Until `protected` |
|---|---|---|---|
| `--guests 5 --fault kill --tries 8` | 70 to 86 ms five times; 145, 192 and 232 ms | 0.1 to 2.3 s | 1.0 to 2.7 s |
| `--guests 5 --fault freeze --tries 6` | 218 to 225 ms | 0.3 to 2.1 s | 3.4 s |
| `--guests 1 --memory 17GiB --resident 16GiB --fault kill --tries 1` | 70 ms | 0.3 s | 9.3 s |
| The same with `--fault freeze` | 229 ms | 1.3 s | 9.3 s |

With the machine fast:

| `bench/rack` with | Pause | Until p99 is back | Until `protected` |
|---|---|---|---|
| `--guests 5 --fault kill --tries 20` | 67 to 110 ms, median 68 | 0.1 to 1.6 s | 0.6 to 1.8 s |
| `--guests 5 --fault freeze --tries 20` | 209 to 214 ms | 0.3 to 1.5 s | 1.6 to 3.4 s |
| `--fault kill --tries 5`: twenty guests | 73 to 76 ms | 0.9 to 1.3 s | 0.8 to 1.1 s |
| `--guests 1 --memory 17GiB --resident 16GiB --fault kill --tries 6` | 67 to 69 ms | 0.1 to 0.7 s, and once 4.9 | 6.6 to 7.2 s |
| The same with `--fault freeze` | 211 to 214 ms | 0.3 to 0.7 s | 7.0 to 8.4 s |
| `--witness-hosts 4 --fault kill:20 --tries 1` | 198 ms | 6.2 s | 5.6 s |

A host in the first two rows had up to five primaries. A workload whose witness was on the failed host waits too: 24 to 120 ms after a kill, and about 510 ms after a freeze.

### The key-value guest

From `bench/kv --rounds 1000`. Each cell is requests a second, and the p99 in ms.

| `redis-benchmark` | No replication | Protected |
|---|---|---|
| SET, 1 client | 16,900; 0.12 | 2,110; 0.71 |
| SET, 50 clients | 104,000; 0.51 | 47,000; 1.4 |
| SET, 50 clients, 16 in a pipeline | 935,000; 1.6 | 171,000; 5.7 |
| GET, 1 client | 15,600; 0.10 | 2,240; 0.68 |

## 0.4.0 before its last changes (b9dd82a)

Times are in ms, and a cell lists every run. The commands are those of [the present figures](../docs/performance.md#method).

| `bench/rack` with | Figure | 0.3.2, declared stores | 0.4.0, plain stores | Ratio | Target |
|---|---|---|---|---|---|
| `--guests 4` | p50 | 1.7, 1.6, 1.7 | 1.0, 1.0, 1.0 | 0.59 | |
| | p99 | 3.4, 2.8, 2.8 | **2.2, 2.5, 2.9** | 0.89 | Missed: 0.5, or 1.25 times the skeleton |
| | p99.9 | 8.3, 7.4, 6.1 | 7.9, 6.5, 8.8 | 1.07 | Missed once: 3 times the p99 |
| and `--witness-dir tmpfs` | p99 | 2.6, 2.4, 2.4 | **0.64, 0.81, 0.59** | 0.26 | Met: 1.5 times the skeleton |
| | p99.9 | 9.9, 7.3, 8.0 | 0.8, 3.1, 0.9 | 0.11 | Missed once |
| and `--burst` | p99 | 12.7, 7.2, 15.0 | **5.8, 9.1, 7.1** | 0.56 | Missed: 0.5 |
| and `--epoch fixed:25ms` † | p99 | | 29 | | |
| `--guests 10` | p50 | 3.5, 3.1, 3.0 | 3.0, 2.9, 3.1 | 0.97 | |
| | p99 | 10.1, 8.1, 9.1 | **7.3, 7.2, 7.0** | 0.79 | Missed: a tenth of fixed epochs |
| | p99.9 | 20, 23, 25 | 20, 13, 25 | 0.84 | Missed once |
| and `--burst` | p99 | 48, 45, 56 | **47, 42, 38** | 0.87 | Missed: 0.2 |
| and `--epoch fixed:25ms` † | p99 | | 30 | | |
| `--guests 20` | p50 | 13, 11, 14 | 9.0, 9.5, 8.8 | 0.69 | |
| | p99 | 39, 20, 26 | **15, 16, 14** | 0.59 | Missed: 0.5 |
| | p99.9 | 64, 22, 57 | 40, 30, 26 | 0.53 | Met |
| | Link, Gbit/s | 1.2, 1.0, 1.0 | 2.0, 2.0, 2.0 | 1.97 | Met: 2.5 Gbit/s |
| and `--burst` | p99 | 348, 344, 336 | **307, 254, 254** | 0.74 | Missed: 0.2 |
| and `--epoch fixed:25ms` † | p99; in a burst | | 34; 352 | | |
| and `--floor`: no replication † | p99; in a burst | | 1.6; 52 | | |
| `--guests 4 --fault kill` † | Pause | 70, 69, 83 | **73, 71, 70** | 1.01 | |
| | Until p99 is back, s | 0.6, 0.6, 0.6 | 0.5, 2.2, 0.6 | 1.0 | |
| | Until `protected`, s | 0.7, 0.8, 0.8 | 0.7, 0.6, 0.6 | 0.75 | |
| `--guests 4 --fault freeze` † | Pause | 239, 225, 229 | **223, 232, 230** | 1.00 | |
| | The others' longest wait | 510, 511, 510 | 516, 510, 508 | 1.00 | |
| | Until p99 is back, s | 0.4, 0.6, 1.1 | 1.4, 1.7, 1.6 | 2.7 | |
| | Until `protected`, s | 3.4, 3.4, 3.4 | 3.4, 3.4, 3.4 | 1.0 | |
| A kill in a burst † | Pause | 155, 108, 171 | **108, 140, 125** | 0.81 | Met: 150 ms |
| | Until p99 is back, s | 0.2, 0.6, 0.4 | 0.3, 0.2, 0.8 | 0.57 | Met: 1 s |
| | The others' worst p99 in 100 ms | 176, 91, 121 | 95, 71, 90 | 0.74 | Met: twice the next row |
| | The same in a burst with no kill | 195, 67, 102 | 54, 47, 88 | 0.53 | |
| Overload † | CPU of hosts and gateways, µs a request | 7.3, 7.1, 6.9 | 6.6, 6.6, 7.0 | 0.93 | Missed: 0.5 |
| | The guest's | 4.9, 4.3, 4.3 | 3.7, 3.5, 4.2 | 0.87 | Met: 1 |
| Key-value, 1 client † | SETs a second | 1,310, 1,500, 1,330 | 1,830, 1,890, 1,720 | 1.38 | |
| | Times Redis's | 0.81, 1.62, 0.87 | **1.25, 1.09, 1.21** | | Met: 1 |
| Key-value, 50 clients † | SETs a second | 21,400, 26,200, 25,400 | 51,600, 55,500, 48,500 | 2.03 | |
| | Times Redis's | 1.05, 1.15, 1.14 | **2.44, 2.52, 2.22** | | Missed: 3 |

| | |
|---|---|
| Machines | Virtual, with 32 AMD EPYC vCPUs and one virtio disk. Figures marked † are from a second one (family 25, Linux 6.18). There the hypervisor took up to 0.9 cores, more from 0.3.2's runs than from 0.4.0's. Such machines change speed threefold within an hour, so compare across † only roughly. |
| Versions | Commits 3858574 and b9dd82a, in turn, both with the latter's scripts and load clients |

The skeleton had a p99 of 1.75, 1.21 and 1.08 ms †, or 0.54, 0.45 and 0.49 without a disk.

## 0.4.0 before its fixes (553d6b4 and 4bb8b5e)

Times are in ms. A p99 is the worst server's, from order to reply. Cells give the median and range of all runs: three, or six in the first row. Ratios are of medians.

| `bench/rack` with | Figure | 0.3.2 | 0.4.0 | Ratio | Target |
|---|---|---|---|---|---|
| `--guests 20 --burst` | p99 | 434 (315–827) | **195** (158–573) | 0.45 | Missed: 0.2 |
| | p99 † | 414 (406–573) | **182** (166–324) | 0.44 | Missed |
| and `--epoch fixed:25ms` | p99 | | 262 (231–328) | | |
| and `--floor` | p99 | | 37 (29–52) | | |
| `--guests 20` | p99 | 21 (16–168) | **19** (14–57) | 0.92 | Missed: 0.5 |
| | p99 † | 34 (22–35) | **18** (16–19) | 0.51 | Missed |
| | p99.9 | 36 (25–213) | 29 (25–102) | 0.79 | Met: 3 p99s |
| | Gbit/s | 1.0 (1.0–1.5) | 2.0 | 2.0 | Met: 2.5 |
| and `--epoch fixed:25ms` | p99 | | 40 (34–86) | | |
| and `--floor` | p99 | | 3.0 (1.1–6.0) | | |
| `--guests 10 --burst` | p99 | 94 (81–125) | **46** (31–48) | 0.48 | Missed: 0.2 |
| `--guests 10` | p99 | 8.2 (7.9–9.7) | **7.4** (6.7–15) | 0.90 | Missed: a tenth of fixed epochs |
| `--guests 4 --burst` | p99 | 8.5 (7.7–15) | **6.6** (4.8–44) | 0.78 | Missed: 0.5 |
| `--guests 4` | p99 | 2.9 (2.9–3.3) | **3.1** (2.4–15) | 1.04 | Missed: 0.5 |
| | p99 † | 3.2 (3.0–3.4) | **2.9** (2.7–3.4) | 0.91 | Missed |
| | p99.9 | 11 (7.9–14) | 7.7 (5.8–23) | 0.73 | Missed once: 3 p99s |
| and `--witness-dir tmpfs` | p99 | 3.0 (2.9–4.2) | **1.4** (0.47–34) | 0.45 | Missed twice: 1.5 skeletons |
| and `--epoch fixed:25ms` | p99 | | 29 (29–31) | | |
| and `--fault kill`, 20 tries † | Pause | | **72** (69–80) | | Borderline: 80 |
| | Others' longest | | Up to 69 | | Met: 100 |
| and `--fault freeze`, 20 tries † | Pause | | **232** (223–241) | | Missed: 200 |
| | Others' longest | | Up to 555 | | Missed: 250 |
| A kill in a burst † | Pause | | **123** (103–131) | | Met: 150 |
| | Until p99 is back | | 240 (150–250) | | Met: 1,000 |
| | Others' p99, times an undisturbed burst's | | 2.4 (1.6–2.6) | | Missed: 2 |
| Overload, µs of CPU a request † | Hosts, gateways | 7.7 (7.6–7.9) | 6.6 (6.5–7.2) | 0.86 | Missed: 0.5 |
| | Guest | 5.3 (4.6–5.5) | 3.8 (3.3–4.0) | 0.71 | Met: 1 |
| Key-value SETs, times Redis's † | 1 client | | 1.20 (1.15–1.23) | | Met: 1 |
| | 50 clients | | 2.38 (2.29–2.39) | | Missed: 3 |
| `records` †, one run | Slowest guest, MB/s | 70 | 114 | 1.6 | Missed: 300 |
| | CPU, ns a byte | 18 | 13 | 0.72 | Missed: 0.5 |
| `noise` †, one run | Link used | 53% | 79% | 1.5 | Missed: 90% |
| | CPU, ns a byte | 19 | 13 | 0.67 | Missed: 0.5 |
| `neighbours` †, one run | p99, times alone | 8.8 | 4.4 | 0.50 | Missed: 2 |

A third machine ran the older e87ddb3 in turn with 4bb8b5e. It gave **0.4.0's worst steady figures**, for a reason not found. Cells list each p99; [some runs are missing](#against-e87ddb3).

| Guests | e87ddb3 | 0.4.0 |
|---|---|---|
| 20, burst | 606, 1,311, 1,638 | 258 |
| 20 | 623, 868, 885 | 76, 75 |
| 4 | 4.2, 5.6 | 3.6, 4.1 |

A skeleton of the reply path had a p99 of 2.9 (1.1–11), or 0.56 (0.47–1.6) without disk.

| | |
|---|---|
| Machines | Virtual: 32 AMD EPYC vCPUs (family 25), Linux 6.18. † marks a second one. The hypervisor took 2.7 cores in one turn of 0.4.0 and 1.1 in one of 0.3.2, hence the wide ranges; on †, up to 1.2. |
| Versions | 3858574 in turn with 553d6b4, or 4bb8b5e on †, always with 0.4.0's clients |
| Command | [`bench/rack`](../docs/benchmarks.md) `--resident 256MiB --warm-up 2 --seconds 6 --seed N`. For 0.3.2, add `--bin OLD --load-bin NEW --stores declared`. |
| Load | 25,000 requests a second for each matcher. A burst is four times that for 200 ms. |
| A kill in a burst | `--guests 10 --fault kill --load-arg='--burst-at=0.95 --burst-at=2.95'`. Others' p99 is their worst in 100 ms. |
| Overload | `taskset -c 0-7 bench/rack --guests 5 --rate 100000 --warm-up 1 --seconds 3` |
| Key-value | `bench/kv --peer-only --repeats 1 --data /var/tmp`, against a replicated Redis that syncs each SET |
| The last three | `bench/link --scale 1 --case NAME` |
| Checks | In the finished runs, every answer was right, copies were equal, and nothing failed over without a fault. |

## What that table leaves out

These are from 4bb8b5e, on its second machine.

| Run | Result |
|---|---|
| Four guests in a burst, p99 in ms | 6.3, 11.1 and 5.3 with plain stores; 5.7 and 12.7 with declared ones, after the first two. The hypervisor took cores from the second pair. |
| 20 kills, four guests | `protected` after 0.6 to 1.0 s. The p99 was back after 1.4 to 2.8 s, and twice not before the next try or the run's end. That is slower than b9dd82a, and was not traced. |
| 20 freezes | `protected` after 1.7 to 3.5 s. The p99 was back after 1.2 to 3.5 s, and six times not, in a run that lost 0.9 cores to the hypervisor. |
| `noise`, 0.3.2 and then 0.4.0 | Shares differed by 44% and 13%, memory grew by -7% and 21%, and the p99 was 150 and 52 ms. Both created all their guests. |
| `neighbours`, the same | The matchers' p99 went from 6.2 to 55 ms, and from 9.0 to 39. |
| `fill-rack` | 0.3.2 took 23.7 s, against a target of 7.6. The one run of 0.4.0, on a third machine, was stopped after 60 s with no result. 0.3.2's whole run took 57 s. Two more of 0.4.0, on a fourth machine and stopped after 70 s, each measured for 46 s or more, with and without huge pages ahead of a heap. So it may be slower than 0.3.2. |
| Key-value SETs a second | 1,770 to 2,100 from one client, and 51,600 to 58,600 from fifty |

## Against e87ddb3

The present `bench/rack` drives e87ddb3 with two edits, which both versions got. `monitor.py` must not read `encoding_us`, which that commit lacks; six runs were lost to that.
And guests are created three at a time: with twenty at once, its standby refused a copy in three runs of six.

Three turns of each were planned, and time ran out in the third. The first burst of 0.4.0 was stopped by a limit of 35 s, while its copies were being compared; creating the guests had taken 19 s.
The hypervisor took 0.3 to 0.4 cores in 0.4.0's turns, and 0.1 to 0.2 in e87ddb3's. The same commit's steady p99 was 16 to 19 ms on another machine, against 75 here.

## The rack of 0.5.0, beside 0.4.0

These runs lack two later changes: [packed words](packed-words.md), and the [excuse for a late witness](contention.md) that is meant to end the marked runs.

Times are in ms. A p99 is the worst server's, from order to reply. The versions ran three times in turn on a quiet machine, and each cell has all three runs.
`--guests 20 --burst`, `--guests 20` and `--guests 4` are of 0d17f88. **The other rows, the long runs and the account predate [packed words](packed-words.md),** and had a shorter tick.

| `bench/rack` with | 0.4.0 | 0.5.0 | Ratio in each pair | Target |
|---|---|---|---|---|
| `--guests 20 --burst` | 227, 240, 195 | **164, 158, 125** | 0.72, 0.66, 0.64 | Missed: 0.5, and then 1.5 times the floor |
| `--guests 20 --burst --floor` | | 38, 59, 37 | | |
| `--guests 20` | 21, 18, 16 | **23, 23, 23** | 1.11, 1.28, 1.40 | Missed: 0.6 |
| `--guests 10` | 6.6, 7.7, 7.4 | **10.6, 9.3**, 10.0† | 1.61, 1.22, † | Missed: 2.9 ms |
| `--guests 4` | 2.6, 2.9, 2.8 | **3.2, 4.4, 2.9** | 1.22, 1.51, 1.06 | Missed: 1.5 ms |
| `--guests 4 --burst` | 7.4, 5.1, 7.7 | **4.0, 5.4, 6.3** | 0.54, 1.06, 0.81 | Missed: 3.7 ms |
| `--guests 4 --epoch fixed:25ms` | | 29, in one run | | |
| `--guests 1 --witness-dir tmpfs` | 0.38, 0.37, 0.32 | **0.43, 0.32, 0.38** | 1.11, 0.87, 1.20 | Missed: 0.65 |
| A kill in a burst: the pause | 101, 92, 96 | **105, 91, 86** | 1.04, 0.99, 0.90 | Met: no worse |

† A workload was `unprotected` for 0.15 to 1% of this run, so it does not count. Where logs were kept, a witness had been late and had stepped aside.

Twenty steady guests send their standby 1.0 Gbit/s, against 2.2 with 0.4.0.

**At the benchmark's own size and length, that earlier build was slower than 0.4.0.** With 1 GiB for 60 s, `--guests 20 --burst` gave 414† and 541†, and 0.4.0 gave 315 between them. Forty logs outrun the one disk, so the primaries must spend CPU on compression.

`bench/account --guests 20 --burst` shows who takes the CPU, in µs a request. A burst can afford 16 in all.

| | Client | Gateway | Guest | Primary | Witnesses | Standby | Upkeep |
|---|--:|--:|--:|--:|--:|--:|--:|
| The half second with a burst | 7.6 | 4.2 | 4.5 | 2.9 | 2.2 | 1.1 | 1.0 |
| Steady | 16.6 | 11.8 | 6.2 | 6.6 | 5.4 | 2.0 | 1.5 |

These were measured only on 0.4.0:

| Setting | Figure | Median (range) |
|---|---|---|
| `--guests 20 --burst --epoch fixed:25ms` | p99 | 215 (205–221) |
| `--guests 20 --epoch fixed:25ms` | p99 | 36 (34–36) |
| `--guests 20 --floor` | p99 | 1.3 (1.2–1.6) |
| `--guests 4 --witness-dir tmpfs` | p99 | 0.70 (0.59–0.71) |
| `--guests 4 --fault kill --tries 3`; `--fault freeze` | Longest pause | 72 (71–77); 234 (229–235) |

Their method:

| | |
|---|---|
| Machines | Virtual: 32 AMD EPYC vCPUs (family 25), Linux 6.18, one disk with one queue. |
| Versions | 9460a18 in turn with 0d17f88 or c45bb88, each with its own `bench/rack`, both under 9460a18's `ccr-load`. The long runs also compress for a slow disk in surges, as 0.5.0 does. The table of 0.4.0 alone is of 0cf494e, and its pauses of 9460a18. |
| Command | [`bench/rack`](../docs/benchmarks.md) `--load-bin DIR --resident 256MiB --warm-up 2 --seconds 6 --seed N`, for seeds 1 to 3, as root. The long runs have its default size and times. |
| Stolen CPU, in % | Under 1 in the short runs. In the long ones, 8 and 4 for 0.5.0, and 5 for 0.4.0. |
| Load | 25,000 requests a second for each matcher. A burst is four times that for 200 ms. With twenty, the client itself sends late, and that counts as latency. |
| A kill in a burst | `--guests 10 --fault kill --load-arg='--burst-at=0.95 --burst-at=2.95'` |
| Checks | Every answer of every rack was right, and its copies were equal. But for the marked runs, without faults each workload stayed `protected`: by its primary's count in 0.5.0, and by samples in 0.4.0. |

## The key-value store on 0.5.0

Requests a second by `bench/kv --rounds 400`, as medians of three alternating runs of ddc3932. Valkey syncs each SET, and waits for its replica.

| | Valkey | `ccr-kv` | Ratio | Target |
|---|--:|--:|--:|---|
| SET, 1 client | 1,187 | 1,270 | 1.07 | Met: 1 |
| SET, 50 clients | 16,474 | 44,543 | 2.70 | Missed: 3 |
| GET, 1 client | 26,667 | 2,326 | 0.09 | |
| GET, 50 clients | 65,789 | 48,662 | 0.74 | |

## The rack on 400d2d96

Each version had its own `bench/rack` and load client, and seeds 91 to 93. The GB are of the whole command, with its set-up and `verify`.

| `bench/rack --guests 20` with | 0.5.0, through gateways | By address | Through gateways | No replication | Target by address, as a share of 0.5.0 |
|---|---|---|---|---|---|
| **`--burst`, for 60 s with 1 GiB** | 199, 500 | **1,851†, 139** | | | 0.25 |
| Its GB written to disk | 34, 32 | 21, 21 | | | 0.6 |
| `--burst` | 135, 121, 131 | 211, 154, 152 | 124, 137, 137 | 53 | 0.5 |
| Steady | 23, 28, 23 | 35, 20, 23 | 24, 22, 23 | 2.6 | 0.4 |
| Its typical reply | 11, 14, 12 | 11, 9.0, 9.2 | 11, 12, 12 | 0.5 | |

† It failed its check: one workload was `protected` for only 95% of the run.

## What a fault cost on 0.5.0, beside 0.4.0

The column "Now" is 0.5.0.

The longest wait of any client, in ms, from `bench/faults --seconds 2`. The versions ran in turn three times, each on 8 quiet AMD EPYC cores over loopback. [Separate machines](../docs/fleet.md) take longer.

| Fault | 0.4.0 | Now |
|---|---|---|
| The primary's host is killed | 67 | 15 to 21 |
| It freezes, or stalls for 1 s | 214 to 225 | 123 to 133 |
| The standby's host is killed | 54 to 83 | 22 to 25 |
| It freezes, is cut off, or stalls for 1 s | 505 to 512 | 15 to 21 |
| The far witness's host is killed, or restarts | 13 to 32 | 13 to 16 |
| It freezes, or stalls for 1 s | 505 to 515 | 16 to 22 |
| Either replica's host stalls for 200 ms | 201 to 202 | 16 to 25 |
| A witness's disk stalls for 200 ms | 258 to 299 | 22 to 39 |
| etcd's leader, or another gateway, freezes | 2 to 10 | 4 to 8 |

## The rack on 58b28ca6

This was before [parking was put off](parking.md), and with split lines behind gateways. Both versions ran under the later one's `bench/rack` and `ccr-load`, with seeds 311 to 313, and 321 to 323 for each second burst. Cells are the worst server's p99 in ms.

| `bench/rack` with | 0.5.0, through gateways | By address | Through gateways | No replication | Target by address, as a share of 0.5.0 |
|---|---|---|---|---|---|
| **Twenty and `--burst`, for 60 s with 1 GiB** | 356, 401, 389 | **1,343†, 868†, 307** | | | 0.25 |
| Its GB written to disk in that minute | 15.2, 14.0, 14.4 | 13.3, 13.2, 13.4 | | | 0.6 |
| Twenty and `--burst` | 124, 133, 129, 90, 115, 91 | 168, 199, 219, 223, 180, 197 | 135, 215‡, 128 | 82, 72, 44 | 0.5 |
| Twenty, steady | 24, 24, 23 | 23, 22, 20 | 26, 31‡, 25 | 2.0, 2.8, 1.7 | 0.4 |
| Its typical reply | 12, 12, 9.8 | 10, 10, 9.0 | 15, 16‡, 15 | 0.5 | |
| Twenty, witnesses on tmpfs | 22, 22, 21 | 14, 18, 12 | | | 0.25 |
| Four | 3.3, 4.0, 3.2 | 3.3, 13, 2.9 | | | 0.5 |
| One, on tmpfs | 0.40, 0.41, 0.35 | 0.88, 0.89, 0.78 | | | 0.7 |

† It failed its check of 99.9% `protected`: a workload was `holding` for 0.11 or 0.17% of the run. ‡ The hypervisor took 8 to 13% of the CPU.

## The full link on 0.5.0

`bench/link --seconds 4`, in turn with 0.4.0, with witnesses on tmpfs. This machine's cores [run out before its link does](dense-guests.md#against-040).
**Only `noise` had three runs.** The other rows rest on one.

| Case | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|
| `records`: MB/s of the mean guest; of the slowest | 131; 124 | 245; 177 | Missed: 300 each |
| `noise`: % of the link used | 74, †, 75‡ | 80, 70‡, 83 | Missed: 94 |
| Its shares differ by, in % | 12, †, 13‡ | 7, 12‡, 10 | Missed: 1 |
| Its p99 from send to reply, in ms | 57, †, 71‡ | 52, 67‡, 48 | 50: met once |
| `witnesses`: shares differ by, in % | 13 | 12 | Missed: 10 |
| `neighbours`: the matchers' p99 in ms, alone; beside noise | 5.6; 37 | 5.3; 34 | Missed: twice |
| `fill-rack`, in s | Not run | 13.7, and 8.4 in an earlier sitting | Missed: 7.6 |

† It had a failover without a fault. ‡ The hypervisor took 8% of the CPU from 0.4.0's run, and 15% from 0.5.0's.

Both versions' dense guests began to write once all were protected. `noise` and `neighbours` are of 2180b15d, and the others of a slightly earlier build.

## The rack of 0.6.0, beside 0.5.0

Each cell has the worst server's p99 from order to reply, in ms, for every run.

| `bench/rack` with | 0.5.0, through gateways | By address | Through gateways | No replication | Target by address, as a share of 0.5.0 |
|---|---|---|---|---|---|
| **Twenty and `--burst`, for a minute** | 150, 6,947†‡§, 131 | **176‡, 4,588†‡§, 122** | 422§, 2,261†‡§, 182 | | 0.25 |
| Its GB written | 16.3, 16.4, 16.0 | 12.9, 11.7, 14.1 | 14.1, 13.0, 15.8 | | 0.6 |
| Twenty and `--burst` | 186, 118, 120, 156, 130, 150 | 221, 156, 150, 118, 137, 111 | 145, 129, 188‡, 135, 117, 112 | 59, 67, 62 | 0.5 |
| Twenty, steady | 24, 23, 24 | 22, 24, 20 | 22, 23, 22 | 1.7, 1.5, 1.9 | 0.4 |
| Its typical reply | 12, 11, 12 | 8.7, 8.7, 8.7 | 9.7, 10, 9.5 | 0.5 | |
| Twenty, on tmpfs | 22, 20, 22 | 11, 11, 18 | 21, 19, 21 | | 0.25 |
| Four | 3.5, 3.0, 3.4 | 3.9, 3.4, 4.7 | 4.1, 4.2, 2.8 | | 0.5 |
| One, on tmpfs | 0.42, 0.42, 0.41 | 0.74, 0.72, 0.75 | 0.47, 0.42, 0.42 | | 0.7 |
| The pause of a kill in a burst | 257, 220, 223 | 303, 2,206‡, 360 | | | 200 ms |

† It failed its check of 99.9% `protected`. ‡ The hypervisor took 5 to 20% of the CPU. § The disk was slow for about half the minute.

Their method:

| | |
|---|---|
| Machine | 32 virtual AMD EPYC cores, and one disk |
| Versions | 59e814cd in turn with b57b7324, both under the later one's harness and client |
| Command | [`bench/rack`](../docs/benchmarks.md) `--resident 256MiB --warm-up 2 --seconds 6`, with seeds 501 to 503 and 511 to 513. The minute has 1 GiB |
| Load | 25,000 requests a second for each matcher, and four times that for a burst's 200 ms. The client's own lateness counts |
| Checks | Every answer was right, and all copies were equal |

### The full link of those builds

The same builds ran `bench/link --seconds 4 --gateways 2`, only once or twice each. [Cores run out](dense-guests.md#against-040) before the link does.

| Case | 0.5.0 | 0.6.0 | Target |
|---|---|---|---|
| `records`: the slowest guest's MB/s | 194, 190 | 223, 215 | 300 |
| `noise`: % of the link used | 81, 79 | 83, 82 | 90 |
| `neighbours`: the matchers' p99 in ms, alone; beside noise | † | 4.6; 40 | Twice |
