# What a dense guest costs

"Quiet" is 32 vCPUs of an AMD EPYC without AVX-512, which ran nothing else. It is slower than the machine on which 0.4.0 gave twenty guests of records 172 to 185 MB/s: here that version failed to create them, in two tries of four.
"Busy" is four vCPUs of a newer one, beside compilers. Its times compare only within a table.

## The problem

With two witnesses and the flat log, twenty guests of records got 100 MB/s each, and sent 97. A primary whose cores were short chose no effort, and so sent its pages whole.
That saves it 1 ns for each byte. But a byte sent is encrypted twice, decrypted twice, logged twice and merged twice, which took about 12 ns on the quiet machine.
Merges alone had 19% of all CPU, and what they read they mostly threw away.

| Quiet, `bench/link --case records --seconds 5` | Before, one run | Now, three runs | 300 MB/s would allow |
|---|---|---|---|
| Mean guest, MB/s | 100 | 258, 271, 282 | |
| Slowest guest | 91 | 185, 204, 216 | |
| Sent, of each byte dirtied | 0.97 | 0.21 | |
| Guests, ns for each byte dirtied | 2.6 | 2.0 | |
| Primaries and both witnesses | 10.5 | 2.7 | |
| Standby | 1.8 | 0.8 | |
| In all | 14.9 | 5.5 | 5.0 |

The two columns are from different sittings. Every workload was `protected` throughout. **The target of 300 for each is missed**, by a tenth of the CPU on average. The customer's primaries each have a machine, so only the standby's 5 cores are shared there.

Two fifths of the guest's time is the benchmark making up its records. What is left of ccr's is spread out: packing and unpacking 6%, the cipher 6%, and the copies into and out of the packer's buffer up to 7%.

## Packed fields

The first idea was to pack byte columns at no effort too. That still sends half as much again as zstd does, since a time's or a price's bytes look random one by one.
Whole fields of four bytes need no entropy coder. Each is taken as steps or as values, less the least one, over their common factor, in as many bits as its range needs in 128 records.

`bench/codec --kind records --epoch 5ms --resident 64MiB`, busy, with entries of 16 pages. Cells are MB/s on seeds 1 to 4.

| | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Columns and zstd, as in 0.4.0 | 88.9 | 98.4 | 62.1 | 49.4 |
| Fields, with common low zeros dropped | 83.9 | 100.0 | 61.1 | 51.5 |
| With any common factor, and no search for repeats in letters | 80.8 | 98.1 | 57.5 | 46.1 |
| µs a page to encode, with the guest's comparison: first row, last row | 6.2, 3.5 | 8.6, 4.4 | 5.2, 2.4 | 4.0, 2.0 |
| To decode | 2.8, 1.3 | 3.7, 1.7 | 2.3, 0.9 | 1.8, 0.7 |

I had expected a third fewer bytes. Columns were nearer to the bound than I thought. Seeds 1 and 2 have names, whose Huffman coding takes as long as all the rest.

A range is ruined by one outlier, and by pages that are not neighbours. So on a short link both ways are tried. Trying once in 32 batches, whenever fields had lately beaten columns, cost SQLite 0.5% more than 0.4.0.
The trial is now skipped only while the fields' size stays within 5%. Where columns win narrowly, as on seed 2 with larger entries, each batch pays for both.

## Sweeps

A guest handed over both versions of each dense page, so that its host could look for moves. Now the host says when the last 1,024 had none, and the guest then adds the old page to only one in 16.
An entry so holds 28 pages and not 16, and that alone saves 5% of text's bytes and 6% of the columns'. Its gain in CPU was not separated from the machine's noise.

A guest cannot decide this alone: a shifted array changes all over too. The first rule sampled pages whose number was a multiple of 16. A review found that a short run then had no sample, and would have gone whole for good.

## Merges that read nothing

A sweep's merge leaves nearly every page out, but read them all, to find the few patches and replies between them. The log's writer now keeps those in memory, about 100 bytes for an entry. A page that is needed after all is read by itself.
Merges fell from 19% of the quiet machine to 2.6%. Fewer bytes explain part of that: with two guests on the busy one, whose bytes fell by only a quarter, they went from 13% to 3%.

All of a host's witnesses share 64 MiB for these. An index in each segment would survive a restart, but is a new stored format, and would save only the first merge.

## The other cases

Quiet, one run each. All of them are bound by this machine's cores, and all miss their targets.

| | 0.4.0 | Before | Now |
|---|---|---|---|
| `noise`: link used; shares differ by; p99 in ms | 79%; 11%; 71 | Did not start | 81%; 25%; 80 |
| `neighbours`: the matchers' p99 alone and beside noise, ms | Spoilt by stolen CPU | A needless failover | 4.8 and 36 |
| Its noise guests, MB/s | | 144 | 233 |
| `fill-rack`, s | Not measured | 10.5 | 8.4 |

Noise takes 11.5 ns a byte there, so a full link would need 33 cores. While the link is not full it is the scheduler that shares it.
The same holds for `neighbours`: noise takes every core that the matchers leave, and their tick then lengthens. A cheaper byte only buys the noise more bytes.

A fill's threads take about 3.6 ns a byte, two fifths of it in LZ4, and the matchers leave them 12 cores. That makes 6.4 s. I guessed that the rest was lanes waiting for the window to move, and let it grow whenever they ran dry.
That gave 10.3 s against 8.4, and on four cores 4.7 against 4.4, so it was dropped. Nothing in a fill changed between the table's two figures.

## Against 0.4.0

[The manual](../docs/performance.md#the-full-link) has the first runs in turn with 0.4.0. For those, both versions' dense guests began with the load, and not as they were created. That cut a run to under half a minute, and no creation failed.

**Noise's shares had not regressed.** They differ by 5 to 12%, against 9 to 13%, and in `witnesses` by 12% against 13%. The 25% and 42% did not recur. My guess is that guests which began at different times met their merges differently; I did not test it.

**Its latency had.** The p99 from send to reply was 74 ms against 47, where 50 are allowed. Each row below is one run of `noise` with one build.

| | Link used | Shares differ by | p99, ms |
|---|--:|--:|--:|
| 0.4.0 | 83% | 9% | 47 |
| Before | 80% | 5% | 74 |
| The standby never cuts its estimate of the link | 83% | 5% | 74 |
| That, and windows three times as large | 79% | 7% | 77 |
| The first, with epochs of 400 KiB and merges at full priority | 85% | 6% | 75 |

So my guesses of false queues, small windows and starved merges explain little, and none of those changes ships. The cause was the guest's ring. A host that waits for a core pauses its guest late, and the guest fills the ring meanwhile.
Since sweeps go without their old pages, that held 3.6 MiB of noise in place of 1.8. A sweep now uses only 1.1 MiB of it. In the next sitting the p99 was 52 and 48 ms, and 67 with 15% of the CPU stolen, against 0.4.0's 57, and 71 with 8% stolen.

Every target is missed for want of cores. The idle share was 3 to 13%.

| Case | Guests and hosts take | The target would need, of 32 cores |
|---|---|---|
| `records` | 5.9 ns a byte, of which the guests 2.1 and the standby 0.9. 0.4.0 took 11.1 | 36, and about 2 for etcd, gateways and the probe |
| `noise` | 11 ns a byte, as in 0.4.0, though there is a second witness | 32, and the same 2 |
| `neighbours` | The matchers and their clients leave a quarter of the machine, and noise takes all of that | Cores that the neighbours do not share |
| `fill-rack` | Four fills at a time, in 2.2 s for each four. The last four took 3.7 s, which was not traced | About 10 beside the matchers, at the 3.6 ns a byte above |

The customer's primaries each have a machine. What they share is the standby, which would need 5.5 cores for `records` and 5 for `noise`.

For `neighbours` I changed the scheduling of the noise's threads from outside, twice each within one run of a matcher and two noise guests on four busy cores.

| The noise's threads | The matcher's usual p99 of 100 ms | Gbit/s of 4 |
|---|---|---|
| As they are | 29, 24 | 3.4, 3.6 |
| `SCHED_BATCH`; a slice of 12 ms | 26, 26; 27, 25 | 3.4 to 3.7 |
| Nice 10 | 16, 20 | 3.4, 3.4 |
| `SCHED_IDLE` | 10, 11 | 3.0, 2.8 |

Only a lower priority helps. A thread cannot take that back without privileges, so a guest that was dense once would stay behind for good. None of it ships.

Standbys that wait for their turn asked for it at the same moments, every 200 ms. They now ask at random ones, and a fill's successor began 0 to 0.4 s after it. That change was not measured by itself.

## How few bytes could do

MB/s for 300 dirtied, from `bench/codec --resident 128MiB --epoch 25ms --time 400ms` on seeds 57 and 83, which were not used for tuning.
The bound is the entropy of each generator's draws, worked out for an average seed. It assumes a coder that knows the layout, the words and the old contents.

| Guest | As 0.4.0 | Now | Bound | What is sent beyond the bound |
|---|---|---|---|---|
| `records` | 119, 98 | 115, 94 | 50 | Names, at about 28 bits for 9. Seeds 1 to 20 average 64 |
| `text` | 97, 94 | 92, 89 | 27 | Each entry teaches zstd the phrases anew, and numbers go as digits |
| `rewrite` | 11.3, 10.4 | The same | 4.3 | Records as patches, with no columns |
| `churn` | 3.8, 3.6 | The same | 0.8 | The same text, in smaller pieces; pointers |
| `btree` | 3.1, 3.0 | The same | 0.35 | 42 bytes for each shift. Not traced |
| `scatter` | 0.66 | The same | 0.46 | Masks, and new values in place of differences |
| `mix` | 33.4, 72.8 | 32.9, 71.6 | | |
| `sqlite`, the matcher | 8.5; 3.3 | The same | | [The matcher's floor](codec.md#the-matchers-floor) |

None needs more than before, beyond the 1% by which two recordings differ. **Half is missed for all.** For `scatter` it is below the bound, and for `records` about at it.

A longer search does not get there either. This was built as a fourth effort, and removed:

| MB/s, and µs a page, seed 1, 5 ms epochs | zstd 1 | 3 | 6 | 9 | 16 |
|---|---|---|---|---|---|
| `text` | 92.8, 16 | 90.4, 30 | 88.2, 58 | 86.1, 83 | 83.6, 606 |
| `sqlite` | 27.0, 3.9 | 27.0, 7 | 26.3, 12 | 26.2, 15 | 23.4, 47 |
| The matcher | 3.53, 0.8 | 3.46, 1.3 | 3.32, 2.3 | 3.31, 4.2 | 3.16, 23 |

## Real heaps

Fields did nothing for ordinary programs. Their whole pages are new objects, which are mostly pointers. The strides that are guessed for them vary, and so split an entry into many small batches.

`experiments/real_heaps/record-heap KIND | experiment-real-heaps` sends a process's changes through the codec, in twelve steps of 2,000 operations. These are not guests, so they have their own allocators. Cells are bytes for a changed page.

| | As 0.4.0 | Pointers as steps, which ships | A word model |
|---|--:|--:|--:|
| `perl`, an array of hashes | 627 | 269 | 155 |
| `redis-set` | 170 | 112 | 90 |
| `python-dict` | 189 | 129 | 108 |
| `redis-hset` | 84 | 58 | 53 |
| `python-heap` | 342 | 264 | 203 |
| `node`, a map of objects | 388 | 311 | 275 |
| `redis-zadd` | 113 | 97 | 83 |
| `bash`, a table of strings | 191 | 191 | 176 |

Both coders were tuned on recordings of these eight. `bench/codec --kind containers`, a real guest that neither had seen, went from 1.08 to 0.94 MB/s, and SQLite from 15.5 to 15.4. The matcher and the synthetic guests gain nothing.
**So half is met only for Perl.**

| Whole pages, as a share of their old size: the mean of sixteen recordings | |
|---|--:|
| All of an entry's in one batch, with no strides | 0.79 |
| And the low 18 bits of a pointer as a step from the last with the same high bits | 0.70 |
| **The low 12** | **0.67** |
| The last one with the same high bits that followed a like word; the step less the last step | 0.68 to 0.69 |
| Small counters as steps too | 0.67 |
| zstd 3; zstd 6, at three times the CPU | 0.66; 0.63 |
| The word model | 0.51 |

I had expected contexts to help. But an allocator's pools are pages, and one context for each page already finds them.

The word model is an arithmetic coder that guesses each word from the same field of earlier objects. It takes 30 to 50 µs for a whole page, where zstd takes 10 and decodes in 3. Its decoder would be as slow as its encoder,
on the standby that twenty guests share and in every restore. A core would give out about 10 MB/s, so it could pay only on a far shorter link than a share of 156. It stays in `experiments/`.

The encoder tries steps beside the ordinary way, which up to doubles its time on such pages, and so only with thorough effort. Keeping to steps while they seemed to go on winning cost `bash` 2% more than 0.4.0, so the ordinary way is never skipped.

Noise is no longer given to zstd each time. After a batch that looks random and does not shrink, the next ones that look so go as they are, up to 32 of them. Noise that begins to repeat is so found late. The gain in CPU was too small to measure.

On seed 91, `records` took 0.5% more as fields than as columns, since a narrow win is trusted for 32 batches.

## Cycles for a byte of records

Twenty guests at 300 MB/s leave 30 cores of 2.6 GHz 13 cycles for each byte dirtied. The quiet machine took 5.9 ns, or 15, of which the guests themselves had 5.5.

This splits what the hosts spend in proportion to bytes. It is `perf record -e cpu-clock` of one guest on tmpfs, which dirtied 0.7 GB. The machine had no cycle counter and lost half of its CPU to the hypervisor, so the figures are too high, and only their shares count.

| Cycles for a byte dirtied | Primary | Both witnesses | Standby | In all |
|---|--:|--:|--:|--:|
| Copies and fills in ccr | 1.7 | 0.7 | 0.3 | 2.8 |
| Copies in the kernel | 0.4 | 0.8 | 0.4 | 1.5 |
| Packing and unpacking fields | 1.5 | | 1.4 | 3.0 |
| The cipher | 1.0 | 0.5 | 0.5 | 1.9 |

The last three rows are the design's own, so ccr's copies are the one part that could go. All of them together are about the 2 cycles that are missing.
The two in sight are the packer's gathering of pages and the unpacker's scattering. Neither is cheap to remove: records straddle pages that are not neighbours, and both functions touch bytes past their end. Nothing was changed.
