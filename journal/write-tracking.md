# Write tracking

A checkpoint needs the pages that a guest wrote and what they held before, at 73,000 pages a second in a 16 GiB region, with
a pause that does not grow with the region. All figures here were taken on a 32-vCPU AMD EPYC virtual machine under Linux 6.18,
busy with builds (load average 13 to 70). Each is one run.

## The trackers

`experiments/write_trackers` gives each the same random stores. It leaves out the diff. Cost is wall time a page, and the pause is the median.

| 16 GiB resident | 73 pages an epoch | Pause | 1,831 pages an epoch | Pause |
|---|---|---|---|---|
| userfaultfd write-protect, `SIGBUS` mode | 6.9 µs | 0.06 ms | 7.3 µs | 2.2 ms |
| userfaultfd with a handler thread | 83 µs | 0.23 ms | 84 µs | 6.6 ms |
| `mprotect` and `SIGSEGV` | 15 µs | 0.33 ms | 22 µs | 13 ms |
| Asynchronous protection and `PAGEMAP_SCAN` | 159 µs | 12 ms | 8.9 µs | 13 ms |

The scan is the cheapest at 1 GiB with long epochs (2.2 µs a page, 1.1 ms). But its pause follows the region's size, and it
yields no old contents. We took `SIGBUS` mode: the handler runs on the guest's own thread, copies the page and opens it.

Even so, 73,000 faults a second are half a core. So `ccr_store` saves single lines and writes through a second mapping that is
never protected. The guest's own mapping stays protected, so a store that skips it is still caught. Both kinds share one pool,
in which a line lies at its own offset in a page-sized slot: a fault after a declared store just fills in the missing lines.

The whole runtime, diff included, from `ccr-runtime-bench` (CPU time a page, and p99 pause):

| | 1 GiB resident | 16 GiB resident |
|---|---|---|
| Plain, 73 pages an epoch | 7.7 µs, 0.20 ms | 8.5 µs, 0.22 ms |
| Declared, 73 | 0.72 µs, 0.04 ms | 0.97 µs, 0.12 ms |
| Plain, 1,831 | 8.4 µs, 6.2 ms | 11.3 µs, 7.5 ms |
| Declared, 1,831 | 0.35 µs, 0.38 ms | 0.95 µs, 1.3 ms |
| Sequential, 1,831 (up to 16 pages opened at once) | 2.2 µs, 1.4 ms | 3.1 µs, 2.5 ms |
| Death seen, by the robust futex | 0.20 ms | 0.17 ms |
| From then to a parked guest's first reply | 0.55 ms | 0.79 ms |
| Parking and warming | 0.6 s | 8.4 s |

## Short epochs fault hot pages again

With `--stores plain` at 25,000 requests a second and epochs of about 1 ms, the matcher took 110,000 faults a second for 73,000
distinct pages, and filled its core. So a page that came up twice in a 25 ms window stayed open, and was compared in each
epoch until it had been unchanged for eight.

The first try kept 256 pages for 32 epochs. Faults fell to one for each distinct page, yet throughput fell too: `memcmp` topped the
profile, and the median pause went from 0.2 to 0.46 ms. With 128 pages and 8 epochs there are a fifth fewer faults. In five runs side by side
with none kept, CPU for each dirty megabyte ranged from 6% more to 30% less, and the median pause grew by about 0.1 ms. The
machine was too busy to say more. Plain stores remain near a full core at this rate. `SA_NODEFER` made no difference that we could see.

## The matcher's faults, again

With plain stores the matcher took about 40 µs a request, and could not serve 25,000 a second. The figures in this section are the
guest's CPU time from `ccr-guest-cost` with `--prefill 1GiB`, builds side by side, at a load average of 50 to 290. Single runs vary by 15%.

The profile held `wp_page_reuse`, which the fault that ends in `SIGBUS` never reaches. `experiments/fault_paths` confirmed it: after
unprotecting, every store faults a second time, although the page is dirty. We had believed that only clean pages did.

| Way past the protection, without the copy and the diff | Wall time a store | Second faults |
|---|---|---|
| Unprotect, and protect again later | 10.3 µs | 1.00 |
| The same, with `MADV_POPULATE_WRITE` in the handler | 11.4 µs | 1.00, inside that call |
| Make the store in the handler, through the alias | 4.8 µs | 0 |

Sampling the faulting instructions showed that nearly half are a page's only store: an index bucket, or a neighbour's link. So the handler
now decodes a simple `mov` and makes it as a declared store. The page stays protected, and the MMU still catches every store. A second
fault opens the page, and counts against the instruction that came first, so one that starts a burst soon stops being tried.

| Medians of four, `--closed-loop 25` | µs a request | Faults a request |
|---|---|---|
| Before | 44.9 | 3.46 |
| All the changes here but gathering | 33.3 | 3.68 |
| Without stores in the handler | 39.5 | 3.58 |
| With up to two such stores a page | 33.1 | 4.03 |
| Leaving the handler by `rt_sigreturn`, not by `xrstor` and `iretq` | 36.1 | 3.69 |
| Without prefetching for the copy and the diff | 34.3 | 3.69 |

The rule for hot pages changed too. Two writes in 25 ms happen by chance to many of the 1,000 books, and comparing those was 5% of the
profile, all of it before the hand-over. A page is now hot after faulting in three epochs, each within four of the last, and comparing is 1 to 2%.
`mincore` was asked about 512 pages in order to check four, and now is only among holes.

With declared stores and free cores, a third of the profile was waking up, once for each request. So while an epoch cannot close,
input now gathers for 150 µs. That took 17.9 µs a request to 13.5 at `--rate 25000`. Under `bench/rack` the gateway already batches, and it took
a guest from 0.21 cores to 0.20. The machine was too busy to show what it does to the reply time; it can hold a request for those 150 µs.

In all, at `--rate 25000` (medians of five), plain stores went from 40 µs to 26 and declared ones from 15.6 to 13.1. The aim of well under 25
is missed. In a profile of the plain case, faults are 22%, raising and delivering the signal 20%, the protection calls 15% and user code 37%.
Three pages a request need three signals, and an order's slot and its book get many stores each.

These made no difference beyond the noise, and were taken out:

- Other limits for hot pages (two to four epochs, leases of 4 to 16), and protecting across gaps of 4 pages. Gaps of 64 were 6% worse.
- A small first-choice table in front of the tracker's hash table.
- Prefetching the book, and a cancelled order's neighbours, with hash bits in the index's bucket pointers so that a new
  ClOrdID reads no record. Three sets of runs gave 9.7 µs against 9.9, 6.0 against 6.2, and 8.9 against 7.9.

The seccomp filter is under 1% of the profile, and was left alone. A guest that moves between CPUs spent 3% on flushing the others' TLBs.

## The allocator

An allocator that links free blocks through their memory dirties a page on every `free`. This one keeps bitmaps in records apart from the
heap, and changes them by declared stores. The first version took 54 ns for a small `free` and `malloc`, where glibc took 22: nearly every
call moved a slab on or off its list. We guessed that the cost was in reading through one mapping what had just been written through
the other. Using the alias alone gave 47 against 18, so that was not it, though it made the code simpler. A cache of seven objects for each
small size, in one line, closed the gap. From `ccr-runtime-bench --allocator`, 20 million replacements in one callback:

| Live blocks, and their largest size | ccr | glibc |
|---|---|---|
| 10,000, 256 B | 22 ns, 1.2 MiB | 28 ns, 0.9 MiB |
| 500,000, 1 KiB | 121 ns, 81 MiB | 384 ns, 82 MiB |
| 200,000, 4 KiB | 51 ns, 99 MiB | 286 ns, 95 MiB |
| 10,000, 128 KiB | 83 ns, 112 MiB | 183 ns, 107 MiB |

Another run gave 27 ns against 24 for the first row. These times leave out checkpoints, which cost what any declared store does.

## Getting libc into the image

We did not want to depend on the layout of glibc's thread block. The linker wraps `__libc_start_main` and `_dl_early_allocate` instead, so libc
builds its thread block, its arguments and its first allocations inside the image, and nothing has to be moved. The image is mapped over the
globals with the heap right behind them, so an address becomes a page number by one subtraction. The kernel would still write into the thread block, for
restartable sequences, the robust list and the thread id at exit; all three are turned off or pointed elsewhere.

## A large epoch in 0.6.0

A guest has room for the old contents of 36 MiB of pages. Past that it hands its changes to the host in mid-callback, and the epoch can no longer be undone.
Replicas get 32 MiB of them at once. The rest wait in the host's spare memory until the callback returns, or are dropped, and their pages then go whole from the image.
Output always waits for its epoch's end. Once a callback has handed over its pages twice on average, as a rehash does, the runtime leaves them open and sends them whole at the close.
