# A faster cipher, and what else the hosts spend in a burst

The aim was to halve the CPU of primary host, standby and witness, since [the burst](roofline.md#the-burst) is bound by CPU. **It was missed**: they lost about a fifth, or less.

Figures are from `perf` on 32 vCPUs of AMD EPYC with AVX-512 and VAES, and each is one run. *Overload* is `bench/rack --guests 5 --rate 100000` on eight cores, with the
variants side by side. *Burst* is the busiest 400 ms of `--guests 20 --burst`. The same code differed by 25% between two sets of cores, so trust the parts more than the totals.

## Where a request's time goes

The burst with the new cipher and nothing else changed, in µs a request. The roofline is an estimate for entries of 480 bytes, with one pass over them at each hop.

| Part | Measured | Roofline |
|---|---|---|
| Kernel: TCP, wake-ups and their interrupts | 1.7 | 0.5 |
| Codec, protocol and loop | 1.0 | 0.3 |
| Copies in user space, and malloc | 0.8 | 0.1 |
| Log, zeroing and scrub | 0.8 | 0.1 |
| zstd | 0.5 | 0 |
| OpenSSL's record layer | 0.3 | 0.05 |
| Page faults, as queues and logs grow | 0.3 | 0 |
| The standby's misses on its image | 0.3 | 0.2 |
| AES-GCM | 0.25 | 0.2 |
| In all, with the small parts | 6.1 | 1.5 |

The guess was that most of this is paid for each byte of an entry. In overload, entries of 480 bytes cost 4.6 µs, and entries of 127 bytes 3.6 µs besides zstd's 3.2.
So a byte costs about 3 ns, and two thirds of the cost do not depend on an entry's size.

## The cipher

| Option | Verdict |
|---|---|
| libipsec-mb as an OpenSSL provider | Shipped. Debian 12 has it, the bytes on the wire are the same, and OpenSSL keeps the handshake and the records. |
| A record layer of our own over it | Would save two copies each way and most of the record layer, perhaps 0.6 µs. It would put nonces and framing in our hands. |
| Kernel TLS | This kernel has none. |
| OpenSSL 3.5 | Debian 12 has none. |

The provider lives in a library context of its own, so that curl's TLS never gets a cipher that knows only TLS 1.3's calls. `tests/net/cipher_test.cpp` compares it with OpenSSL's.

## What each change gained

| Change | Before | After |
|---|---|---|
| The cipher: time in libcrypto and libipsec-mb on hosts, in overload | 1.11 µs; 0.82 on a second run | 0.51; 0.39 |
| The same on gateways | 0.28; 0.18 | 0.11; 0.08 |
| No precautionary compression while cores are short: zstd in the burst | 0.47 | 0.06, 0.24, 0.59, 0.62, 0.22 |
| The scrub rests longer while it waits for cores: its time in the burst | 0.21 | 0.15, 0.18, 0.11, 0.12 |
| A link sends once 192 KiB wait: the primary's sends, copies and faults in the burst | 1.30 | 1.12 |
| One copy less of stored replies and of stored pages | | Too small to see |
| Entries of four whole pages count as dense in a merge: the merge's zstd, in ns for each byte that `records` dirties | 1.75, with two guests | 0.25 and 0.29, with four |

Not compressing gives back a third of what it saves, in bytes. In the two bursts that still spent 0.6 µs on zstd, status blamed witnesses: twenty logs then write about 0.8 GB/s
to one virtual disk. The last row's runs differ in load too, and a busy primary stores more of its pages, so part of that gain is not the change's.

All hosts together took 6.1 µs in the burst with the cipher alone, and 5.3 to 6.7 with the later changes. The worst p99 was 231 and 451 ms, and then 190 to 260.

| Overload, µs a request on hosts | 0.3.2 | Before | With the cipher | With all |
|---|---|---|---|---|
| Witnesses on disk | | 8.2 | 6.6 | |
| On tmpfs, an hour later | 5.6 | 4.5 | 4.1 | 4.3 |

In that second row the first 0.4.0 had quicker cores: its guests took 4.1 µs, and the same guests 5.1 in the next column.

## A dirtied byte

Four guests on eight cores and 5 Gbit/s, witnesses on tmpfs, `--log-limit 600MiB`, both versions side by side. Cells are ns for each dirtied byte, of guests, hosts and gateways by the kernel's count.

| | 0.3.2 | Now | Ratio | Now, in an earlier run by itself |
|---|---|---|---|---|
| Records | 11.7 | 9.5 | 0.81 | 8.0 |
| Noise | 12.1 | 9.3 | 0.77 | 10.1 |

Half is missed by far. What is left is spread out: the largest single parts are the kernel's TCP, zstd for records, and the merge's reading of the log.

`bench/link --scale 1` still fails. `noise` ended after 50 s of creating guests, when the standby did not take `noise9`; the cause was not found. `records` was stopped while it was creating its own.

## What failed

| Try | Result |
|---|---|
| Writing and reading a patch's masks without branches | 0.09 and 0.10 µs, as before |
| Prefetching the standby's lines while decoding | The stall only moved. Without the later prefetch it tripled, probably because the TLB had lost the pages by then. |
| Keeping 32 MiB at each arena's end | Faults took 0.36 µs, against 0.37, and hosts held 280 MiB more. They are first touches. |
| `memcpy` without `rep movsb` | No change |
| No zeroing of segments | The kernel's workers took the time instead. The p99 was 246 ms, against 242. |

Each was a few lines, and none was kept.

Copying replies from the delta, where the matcher's history has them too, was not built. Of a request's 480 bytes, 230 are replies and 150 history, and about 130 are in both.
At 3 ns a byte that saves 0.4 µs before the search for matches, and needs a new stored format.
