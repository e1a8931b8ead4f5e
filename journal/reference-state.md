# Reference state: pre-images, and no cache

A delta needs the page as the replicas hold it. Remus-style compression and QEMU's XBZRLE keep an LRU cache of pages that were sent, and
send a page whole when it misses. Writes that are spread over a large heap mostly miss.

`experiments/reference_cache` runs one synthetic load through both designs and the same codec: 300 MB/s of dirty pages in 25 ms epochs, a fifth
of them from 8 MiB of hot pages, with 16 bytes of one 64-byte record changed in each.

| Reference | Memory | Has a reference, 1 / 16 GiB resident | On the wire |
|---|---|---|---|
| 64 MiB cache | 64 MiB | 21% / 16% | 56 / 60 MB/s |
| 512 MiB cache | 512 MiB | 59% / 21% | 30 / 56 MB/s |
| Pre-images | one epoch's pages, 7.5 MB | 100% | 0.7 / 0.8 MB/s |

A cache that never misses is a second copy of the guest. A page's contents at its first write in an epoch are exactly what the replicas hold,
and the tracker is there at that moment anyway. So we save them then, and forget them when the epoch closes.

## What follows from it

**The pool is bounded**, at 10,240 pages. One callback may dirty gigabytes, so a full pool is diffed and streamed out as part of the open epoch, from the
fault handler if need be. With the pool full, a guest had 43.6 MiB beside its image at 1 GiB resident and 44.2 MiB at 16 GiB
(`ccr-runtime-bench`; page tables are not counted).

**The pool is an undo log.** It is shared with the host, and each line is saved before it is marked and marked before it changes. So after a crash
at any instruction the host can put the image back, and restart the guest with no copy from a replica. That fails only if part of the epoch was
already streamed. The log names the ring position at which its epoch began, which settles the case of a guest that dies between publishing an
epoch and emptying the pool.

**Freed pages are cleared late.** Punching a hole at `free` would destroy the pre-image. The allocator picks surplus pages as an epoch closes, the delta says
that they are zero, and the holes are punched after it is published, about 1 MiB at a time. If the guest dies in between, the host finishes the job.
Rereading this order showed a race: `ccr verify` starts hashing the image as soon as it sees its epoch, and could have read a page that was
not cleared yet. An epoch that the host asked for now frees nothing.

**A digest needs no pause.** The pre-image of a page's first write after some epoch is that page as of that epoch, so the guest hashes it then, and the
host's threads hash all other pages from live memory.
