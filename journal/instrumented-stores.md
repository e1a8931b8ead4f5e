# Instrumented stores

Existing servers use plain stores, and the first to each page in an epoch took a fault. At 25,000 requests a second that was 4.5
faults and 36 µs a request, against 15 with `ccr_store`, and a burst swamped the guest. So the compiler now declares the stores.
Page protection stays, and catches whatever the pass leaves alone. Figures are from a 32-vCPU AMD EPYC virtual machine.

## The check

A probe compared four checks on the matcher: a table of 1,024 tags, a byte for each line, a call, and the table with ranges saved
before counted loops. They were within noise of each other (13.2 to 13.7 µs, against 13.0 declared). On a vector loop they took 33,
35, 69 and 22 µs, against 18 unchecked. We took the table. Hoisting helps only loops, which can opt out, and doubles a pass.

The probe built the check from each compiler's own statements, with an ordinary call on a miss. What ships is one piece of inline
assembly that both passes insert, so it is written once and neither pass edits control flow. It takes one scratch register, and its
miss keeps all registers, so a leaf function stays a leaf. We did not time the two forms against each other.

A spill of the pool forgets which lines are saved. So nothing may write to state between a check and its store: a barrier follows
the store, or the scheduler could move an unchecked one ahead of it. A store over two pages spills before either.

Each object defines a weak limit of 0, which the runtime overrides. So instrumented code links into any program, by any driver.
The runtime always takes `memcpy`, `memmove` and `memset`, but passes them on unless some object is instrumented.

## What it costs

`ccr-guest-cost --seconds 2`, with `--prefill 256MiB`. Median and range of five runs, all kinds side by side on changing cores.

| A request | CPU µs at 25,000/s | Raw delta bytes | CPU µs at 100,000/s | Raw delta bytes |
|---|---|---|---|---|
| Declared | 14.9 (14.6 to 16.1) | 407 | 7.2 (7.1 to 7.9) | 489 |
| Instrumented | 15.0 (13.6 to 16.0) | 451 | 7.5 (6.7 to 7.5) | 501 |
| The same, without the prefetch | 14.9 (14.7 to 15.9) | 451 | 7.3 (7.1 to 8.3) | 500 |
| Faults alone | 36.4 (32.3 to 36.6) | 784 | | |

Only the last takes faults. The extra raw bytes are probably pages that were saved whole, which go to the host with their old contents.

A miss was 9% of the guest's CPU. Of that, 46% waited for the line through the alias, and 24% for the hash table of dirty pages,
one after the other. Prefetching the line overlaps them, but its gain is below what five runs can show.

`bench/rack --burst --warm-up 2 --seconds 3 --resident 128MiB`, in alternating runs with one burst each. The link carried 1.01 times
the bytes of declared stores, and the guests took 1.00 to 1.02 times the CPU, by medians. The p99 varies more between runs than between kinds.

| The worst server's p99, ms | Instrumented | Declared | Ratio of medians |
|---|---|---|---|
| 4 guests, witnesses on disk | 17.9, 11.9, 31.0 | 14.0, 19.5, 11.8 | 1.28 |
| 4 guests, on tmpfs | 16.0, 17.9, 10.5 | 9.7, 176, 6.3 | 1.64 |
| 10 guests, on tmpfs | 47.6, 49.7, 33.8 | 54.3, 64.5, 50.7 | 0.88 |

| `ccr-loops-bench`, µs, three runs | Instrumented | Opted out |
|---|---|---|
| Sort | 53 to 56 | 47 |
| Vector multiply-add | 22 to 25 | 8 to 10 |
| Histogram | 31 to 32 | 22 |

## Where the image starts

The two views must agree in their low address bits (the probe: 3.2 ns for alternating loads, against 9.4), and huge pages need both
on a 2 MiB boundary. So the image starts at 256 MiB, which leaves 1.75 GiB for globals in the small code model.

`-Tdata` did that and passed every test, but put sections with names of their own, and three of libc's, outside the image, where
nothing would have replicated them. `readelf` showed it. A linker script that inserts one alignment keeps them together, and the
torture guest now has such a section. The price is that gold, which has no `INSERT`, can't link a guest.

## Checking it

The torture guest's answers are compared with those of an ordinary build, under both compilers at four settings, through a crash,
a kill and a failover. A forgotten line is planted in every run. Two more bugs were planted once, and both were caught: no spill before
a store over two pages, and vector registers not restored after a spill. For those, the guest fills the pool before each kind of store.

Left to faults: scatters, assembly, atomics over 8 bytes, stores that may throw, and structures over 4 KiB that GCC copies inline.
Clang instruments before LTO's link, so it inlines across files only after the checks are in.

## Four guests in a burst, again

Once the load client kept up, three alternating pairs of `bench/rack --guests 4 --burst --resident 256MiB --warm-up 2 --seconds 4` gave a p99 of 19.2, 20.5 and 12.5 ms with instrumented stores, and 12.7, 8.0 and 7.7 with declared ones.
So the gap is real, and the target of 1.2 times is missed. Its cause is not traced.

## Tight loops on 0.4.0

A file opts out by including `<ccr/uninstrumented.h>`. Code with no checks pays a page fault of about 4 µs for each page that does not stay open.

| `ccr-loops-bench`, on an AMD EPYC virtual machine | Instrumented | Opted out |
|---|---|---|
| Sorting 1,024 numbers | 56 µs | 47 µs |
| Vector multiply-add, 16,384 floats | 25 µs | 8 µs |
| Histogram of 16,384 numbers | 32 µs | 22 µs |
