# From a store to the standby's image

The estimate was that logging and coding lines take 2.5 µs of a request, and that a burst would reach the floor without them. This is where that time goes, and what could be had of it. [split-lines.md](split-lines.md) has the new coding.

Figures are from `perf` on a virtual machine with Intel Xeon cores, beside compilers. Only those within one table compare.

## The account

The guest ran under `ccr-guest-cost --rate 100000 --epoch 2ms`, and took 4.5 µs a request. The hosts' rows are from `bench/account --guests 5 --rate 80000` through gateways, with packed words. A request misses 16 lines.

| Step | µs a request | What it waits for | Roofline, estimated |
|---|--:|---|--:|
| A miss saves the old line | 0.42 | Half of it for the line, or for its page in the alias | 0.25 |
| The comparison at the epoch's end | 0.17 | A third for the line again | 0.1 |
| Counting dirty pages, for the status and the throttle | 0.06 | A bitmap of the image | 0.02 |
| The runtime's loop, replies and page checks | 0.18 | | 0.1 |
| The primary codes the delta and the replies | 0.95 | Instructions | 0.3 |
| Its copies, checksums and cipher | 0.33 | | 0.2 |
| The standby decodes | 0.42 | Instructions | 0.15 |
| It writes the lines | 0.15 | Memory | 0.1 |
| In all | 2.7 | | 1.2 |

The checks before stores do not show in a profile, and [were within the noise](instrumented-stores.md#what-it-costs) before. A matcher's witness decodes nothing, since it [renews its image](merge-cost.md#renewals) and drops the log unread. In a restore, making patches of the lines takes 0.6 µs.

So the estimate was right, but nearly half of it is misses and passes that any design keeps. Split lines took about 0.2 µs off the coding, and a quarter off the bytes. The rest of the way to the roofline is 1.2 µs, in eight places, of a burst's 25.
Sending the log as it is would cost under 0.1 µs, but three times the bytes, at [about 3 ns each](cheaper-bytes.md).

### In a busy rack

Twenty guests took 60,000 requests a second each by address, on 32 vCPUs of AMD EPYC. This is one profile, by a timer, since those machines show no counters of cycles or misses.

| Thread | µs a request | Of that, for lines | The largest parts |
|---|--:|--:|---|
| Guest | 5.1 | 1.0 | Misses 0.50, the comparison 0.23, counting pages 0.05. The rest of the 5.1 is in the matcher's own functions |
| Primary | 7.0 | 0.65 | Edits 0.22, splitting 0.17. Copies of all kinds are 0.45 more, and the kernel 4.2 |
| Standby | 1.4 | 0.55 | Waiting for lines 0.19, edits 0.13 |
| Both witnesses | 1.5 | 0 | Over half is the kernel |

So lines take 2.2 µs of 23, and no part over 0.5. Halving all of them would take about 15 ms off a burst's p99. **Nothing below gained any of that.**

| Not built | Why |
|---|---|
| The standby applies after the surge | At most 0.55 µs, and a takeover in a burst would first have 13 ms of work. [It showed no gain before](corked-epochs.md#what-showed-no-gain) |
| Edits of two texts side by side, or by field | They shorten a chain of loads, which a core's other thread fills anyway in a burst |
| Coding on another thread | It adds a hand-over and the misses of one more core, for a tenth of the primary's thread |
| Lazier witnesses | They decode nothing as it is |

## What was tried in the guest

| Try | Result |
|---|---|
| A miss of one line in C++ that saves only the registers that it uses | 100 instructions in place of 135. Clang cannot compile it with the standard headers |
| [The same in assembly](attempts/quick-line-log.patch), with 55 | The miss fell from 9.1 and 9.7% of the guest to 7.6 and 8.2, which is 0.07 µs. Nine pairs of whole runs gave 4.44 and 4.34 µs. It repeats the log's rules and six of its offsets by hand, where a mistake loses data, so it does not ship |
| [A shorter way in C++ for a miss of one line](attempts/lone-line.patch), with 78 instructions | Medians of sixteen guests at once on AMD EPYC: 6.00, 5.80 and 5.84 µs a request, against 5.96, 5.82 and 5.91. It does not ship |
| Logging only the address, and not the old line | Not built. It would save the wait for the line, but a crashed epoch could then not be undone on its host |

## Dense guests

`bench/link --case records`, with eight guests on twelve cores.

| Part | Share of the CPU | Of which |
|---|--:|---|
| Guest | 36% | 15 points make up the records. 5 copy pages to the ring, 3 save them, 3 compare them, and 6 are faults |
| Primary | 30% | 6 pack fields, 5 are Huffman codes of letters, 3 copies, 5 the kernel |
| Standby | 15% | 4 unpack fields, 3 decode letters, 3 copy |
| Witnesses, on tmpfs | 19% | Over half is the kernel |

On 32 quiet vCPUs of AMD EPYC, three pairs gave the slowest of twenty guests 196, 194 and 188 MB/s before the two changes below, and 209, 194 and 201 with them. **The 300 are missed**, and no part is large enough to give them. None of the six runs had a failover.

| Try | Result |
|---|---|
| The standby stores whole pages past its cache | 0.3 µs a page in place of 0.8, in a loop by itself. In the profile its copies fell by a fifth. It ships |
| A sweep's page is compared in eight lines, and not in 64 | No gain: the copy to the ring then waited for the other lines. Removed |

### Names as words, and second faults

A field that looks like text went through zstd's Huffman codes. That was the largest part of the primary, and it made the guests with most names the slowest. With no effort such fields now go as [packed words](packed-words.md), unless those save under three eighths. Hosts of 0.5.0 read both.

| For a page, the range over the 15 of 20 seeds that have names | Bytes | µs to encode | To decode |
|---|---|---|---|
| Huffman codes | 123 to 623 | 0.6 to 2.8 | 0.4 to 1.2 |
| **Words** | 139 to 640 | 0.2 to 1.0 | 0.2 to 0.9 |

On Linux 7.3, a page that userfaultfd has opened stays read-only, so its first store takes one more fault, which no counter of ccr's shows. A sweep now populates its pages with one call: 0.4 to 0.8 µs a page in place of 0.8 to 1.1, in a loop by itself. It also opens up to 32 at a fault, and not 16.
Together those took the guest's time in the kernel from 0.40 and 0.38 of its own work to 0.29 and 0.32. That is 1% of all, and whole runs do not show it.

`bench/link --case records --scale 0.5 --seconds 3`: ten guests on twelve cores of Intel Xeon, beside compilers on the others, in turn on seeds 71 to 73.

| MB/s | The slowest | The mean | The busiest encoder, in cores |
|---|---|---|---|
| Before | 219, 221, 253 | 243, 245, 269 | 0.27 to 0.30 |
| Words | 251, 263, 271 | 271, 281, 289 | 0.19 to 0.20 |
| And the guest's two changes | 195, 270, not run | 224, 278 | 0.20 to 0.21 |

The first row's build lacks other changes of that hour too. Three pairs with twenty guests were void, since a tenth of that machine's CPU was stolen: the slowest had 175, 138 and 112 before, and 142, 127 and 191 with all three changes. **The 300 are still missed.**
Of the busy time there, the benchmark's records are now 13%, copies in user space 9%, fields 6%, the cipher 6%, and the kernel 30%.

### Noise

On the quiet machine `noise` filled 68% of the link, and took ten matchers' p99 from 4.5 to 50 ms. Both are **missed** for want of cores: four noise guests on twelve cores filled 92% of their share of it.
Lowering only the noisy guests' priority did not help their neighbours. Lowering their hosts' threads too seemed to, as [it had before](dense-guests.md#against-040), but those runs were too disturbed to count.

## The key-value guest

[Performance](../docs/performance.md) has the table. Its first run showed a lone client's SETs of 16 kB to Redis at half of Valkey's rate, which was [bug 6401](bugs/bug-6401-long-requests-waited-for-seconds.md).

The worst gap is still a lone GET, which waits for two disks where Valkey waits for none. No cheaper line closes that. It needs a rule that releases a reply whose epoch changed nothing, and that lets a successor go on from its offsets. That was not built. Unchanged Redis would not gain, since its GETs count hits, and nor would an address, whose ACKs wait for a commit.
