# The codec

Each guest's share of the link is 156 MB/s, and it may dirty 300 MB/s of anything. The matcher's deltas are also on every reply's
path, a thousand times a second. [remus.md](remus.md) says why the published methods fall short, and
[The earlier figures](earlier-figures.md#the-codec) have the tables. Tuning used seeds 1 to 8. Seed 41 was meant for the report, but it
showed a fault (see "False records"), so the report moved to seed 57. Times here were taken on a busy machine, and
compare only within a table.

## No one encoding wins

`experiments/dense_pages` keeps the encodings that lost. MB/s and microseconds a page, from
`experiment-dense-pages --seed 57 --epoch 25ms --resident 256MiB --time 500ms`:

| Guest | zstd with the old page as dictionary | zstd, 16 pages at once | XOR, then zstd | columns, then zstd | what ships |
|---|--:|--:|--:|--:|--:|
| matcher | 6.2 / 5.5 | 46 / 9.0 | 5.1 / 2.8 | 49 / 9.8 | 2.5 / 1.3 |
| rewrite | 17 / 14.4 | 146 / 23.9 | 14 / 5.0 | 149 / 19.7 | 11 / 3.3 |
| records | 160 / 34.8 | 148 / 22.3 | 171 / 21.3 | 135 / 12.9 | 123 / 10.5 |
| text | 121 / 29.9 | 97 / 17.0 | 227 / 9.7 | 98 / 17.7 | 97 / 18.8 |
| btree | 3.1 / 6.5 | 109 / 18.4 | 47 / 11.4 | 80 / 12.3 | 3.1 / 4.6 |
| sqlite | 8.9 / 7.5 | 152 / 21.0 | 15 / 4.7 | 152 / 21.0 | 8.6 / 3.5 |

The last column includes the guest's comparison, and the others need none.

**Moves, not a dictionary.** zstd against the old page is as small on shifted entries, but costs 30 microseconds on a page where it finds
nothing, so it would need a detector in front. A detector that finds the shift has done the work already. It emits moves, and the rest is an ordinary patch.

**Counting, not trial compression.** A trial of three encodings on one page of sixteen would add about a fifth to the cost.
Instead the encoder counts the bytes that differ from the old page, and those that differ from the previous record at each of 61 record sizes.
It remembers nothing from one chunk to the next, so a guest that changes its habits is followed at once.

**Packed columns.** The guess was that packing narrow columns into bit planes would take most of zstd's work away. At first it took none:
records on seed 2 went from 114 to 107 MB/s, at 11.6 microseconds both times, because zstd's time goes into the wide columns. Two more steps paid.
Telling zstd to look only for long repeats there gave 7.5 microseconds, for 3% more bytes. Storing the groups that look random, so that they
stop diluting the Huffman table, gave back 1 to 5%. Groups must not cross columns: such a group is wide, and the faster search then misses its runs.

## False records

With plain stores at 1 ms epochs the matcher took 0.58 of unlimited XBZRLE's bytes, and with declared stores 0.46. Two guesses were wrong: that moves were
shredding its history's text, and that half-written pages were sent whole. A count of the record sizes chosen showed the cause. The history's
entries are about 192 bytes each, so they match their neighbours, and were transposed as if they were an array. Now a record size must also hold across half a page.
That took the matcher to 0.46, its resync from 8.0 to 11.3 times, and SQLite from 10.1 to 8.4 MB/s.

## Small deltas

A zstd frame costs 5 to 10 microseconds however short it is. In a 1 ms matcher epoch, 297 bytes of page numbers did not shrink at all, so short streams of
that kind are stored. Sending a line whole once more than 40 of its bytes have changed removes the chance holes from new text. Limits from 24 to 48 were within 1% of each other.

## A table for each kind of column

Records on seed 57 sat at half of unlimited XBZRLE's bytes, which is the target. Seeds 71 to 76 were kept unseen to judge the change. All wide columns shared one Huffman table, so letters diluted integers.
Ending a zstd block gives a new table, and needs no new format. MB/s on seeds 1, 2, 5 and 7, with 1 ms epochs:

| Wide columns | 1 | 2 | 5 | 7 | Why not |
|---|--:|--:|--:|--:|---|
| One table | 91.4 | 104.4 | 53.1 | 99.5 | |
| A table for each column | 92.0 | 105.2 | 48.8 | | Half as much CPU again |
| A new one when a sample gains or loses high bytes | 90.3 | 99.4 | 52.8 | 93.5 | Data that alternates quickly resynced at half the speed |
| The same, only around runs of 1 KiB: what ships | 90.3 | 100.0 | 52.8 | 93.7 | |

The last two rows also pack groups of six bits, not only five. A longer step in zstd's search saved time here, but cost the matcher's resync 7% more bytes.

## The matcher's floor

The target is 1/100 of XBZRLE with a 64 MiB cache. With 1 GiB of state nearly half of the dirty pages hit that cache, so the target is 1.6 MB/s, or 64 bytes a request.
`experiment-patch-entropy` gives the same streams to stronger coders. MB/s on seed 71:

| Coder | 25 ms epochs | Cores | 1 ms epochs | Cores |
|---|--:|--:|--:|--:|
| None | 5.87 | | 6.51 | |
| What ships | 2.35 | 0.02 | 3.19 | 0.02 |
| zstd 19 | 2.10 | 1.2 | 2.93 | 0.95 |
| zstd 1 that remembers earlier epochs | 2.34 | 0.04 | 3.03 | 0.12 |
| Context mixing that remembers earlier epochs | 1.71 | 12 | 2.13 | 16 |

Even the last misses, at 500 times the CPU, and with deltas that no longer stand alone, which a witness needs. It leaves 58 to 69 bytes of new values for each request:
a FIX report for the history, an order, its hash and its links. Places and masks are only 10 to 16. That is no proof of a bound, since no coder here sees the old bytes or the
replies, which repeat the reports. But a coder that gains much from those would be fitted to this guest. So we left the target missed.

Text costs about a core at any setting tried: zstd's level -1 saved 15% of the time, and sent 39% more bytes.
