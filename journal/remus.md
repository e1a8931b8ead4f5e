# Remus and its compression: what ccr takes

The job is twenty guests that dirty 48 Gbit/s of pages, behind one 25 Gbit/s link. Remus is the published
design for this kind of replication, so the first question was how far its own methods go.

## Sources

| Source | What was read |
|---|---|
| Cully et al., [Remus: High Availability via Asynchronous Virtual Machine Replication](https://www.usenix.org/conference/nsdi-08/remus-high-availability-asynchronous-virtual-machine-replication), NSDI 2008 | the abstract, and [a summary](https://de.slideshare.net/aknahs/high-availability-via-asynchronous-virtual-machine-replication); not the full paper |
| Rajagopalan, [tools/libxc: Remus Checkpoint Compression](http://old-list-archives.xen.org/archives/html/xen-devel/2011-06/msg01139.html), xen-devel, June 2011 | the patch's description |
| Xen, `tools/libxc/xc_compression.c` (xen-project/xen at 269324ae) | the file, for the cache's size and the run format |
| Minhas et al., [RemusDB](http://link.springer.com/article/10.1007%2Fs00778-012-0294-6), VLDB Journal 22, 2013 | the abstract, and [course reviews of it](http://web.eecs.umich.edu/~mozafari/fall2015/eecs584/reviews/summaries/summary38.html) |
| QEMU, `docs/xbzrle.txt` (qemu/qemu at 06b1c6f8), and [`migration/xbzrle.c`](https://git.zx2c4.com/qemu/plain/migration/xbzrle.c) | the document; the opening of the AVX-512 encoder |
| Cohen et al., [Cache Line Deltas Compression](https://research.ibm.com/publications/cache-line-deltas-compression), SYSTOR 2023 | the abstract |

## What they do

**Remus** runs a virtual machine ahead of its backup, sends the changed state up to forty times a second, and holds
outgoing packets until the state that made them is replicated. Connections survive a failover, which takes seconds.

**Xen's checkpoint compression** keeps the 8,192 most recently sent pages (32 MiB) in an LRU cache. A page found there is compared
with its copy four bytes at a time, and sent as runs of at most 127 words, each skipped or copied. Any other page is sent whole.

**RemusDB** adds two more ideas. Pages that were read from disk and not changed are not sent, since the backup can read
them too. And the database marks the replies that need not wait for a checkpoint.

**XBZRLE**, in QEMU's live migration, is the same idea at the level of bytes: pairs of ULEB128 lengths, unchanged and then
changed, against a cache of 64 MB by default. A page whose encoding would overflow is sent whole.

## What ccr takes and rejects

The figures are from `bench/codec`; [the earlier figures](earlier-figures.md#the-codec) have the tables.

| Idea | Verdict | Why |
|---|---|---|
| Run ahead, and hold output until its checkpoint is acknowledged | taken | It is the whole method, and needs no determinism from the guest. |
| A checkpoint every 25 ms | a ceiling only | A reply waits for the end of its epoch. Exact deltas grow little as epochs shrink, so ccr closes one as soon as replies wait. |
| Encode a page against what the replica holds | taken | The matcher's 304 MB/s of pages are 43 MB/s under zstd, and 6.4 as exact differences. |
| Find that old copy in a cache | rejected | Writes spread over 1 GiB mostly miss it: Remus still sends 204 MB/s and XBZRLE 159. A cache that never misses doubles the guest's memory. ccr saves each page at its first write instead, which took 10 MiB ([reference-state.md](reference-state.md)). |
| Runs of words or of bytes | rejected | Runs mix lengths with data in one stream. Masks come straight from a vector compare, and keep like bytes together for zstd. Neither kind of run helps with shifted or new data. |
| Track lines, not pages | taken, as an option | `ccr_store` saves the 64-byte line, with no special hardware. |
| Skip pages that the backup can read from disk | does not apply | A guest has no disk. |
| Let some replies skip the wait | rejected | Every reply of a matcher reports state, and one that escaped could be lost in a failover. |

## How the known methods were rebuilt

`bench/codecs/known_methods.cpp` follows the formats above, in code of its own. Where there was a choice, it favours them:
a page is framed by only 6 bytes, XBZRLE's cache is a true LRU where QEMU's is a hash table, the unlimited cache starts
full, XBZRLE uses ccr's AVX-512 compare, and a page that was written but not changed is not counted at all.
