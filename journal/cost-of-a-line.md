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

## What was tried in the guest

| Try | Result |
|---|---|
| A miss of one line in C++ that saves only the registers that it uses | 100 instructions in place of 135. Clang cannot compile it with the standard headers |
| [The same in assembly](attempts/quick-line-log.patch), with 55 | The miss fell from 9.1 and 9.7% of the guest to 7.6 and 8.2, which is 0.07 µs. Nine pairs of whole runs gave 4.44 and 4.34 µs. It repeats the log's rules and six of its offsets by hand, where a mistake loses data, so it does not ship |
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

There `noise` filled 68% of the link, and took ten matchers' p99 from 4.5 to 50 ms. Both are **missed** for want of cores: four noise guests on twelve cores filled 92% of their share of it.
Lowering only the noisy guests' priority did not help their neighbours. Lowering their hosts' threads too seemed to, as [it had before](dense-guests.md#against-040), but those runs were too disturbed to count.

## The key-value guest

`bench/kv`, and with `--value-bytes 16000`, through a gateway on twelve cores of a crowded machine. Cells are `ccr-kv`'s rate over a durable Valkey's, by medians of three. Only their order of size means anything.

| | SET, 1 client | SET, 50 | GET, 1 | GET, 50 |
|---|--:|--:|--:|--:|
| 3 bytes | 2.3 | 1.2 | 0.01 | 0.13 |
| 16,000 bytes | 1.6 | 0.85 | 0.04 | 0.10 |

The worst gap is still a lone GET, which waits for two disks where Valkey waits for none. No cheaper line closes that. It needs a rule that releases a reply whose epoch changed nothing, and that lets a successor go on from its offsets. That was not built.
