# The codec

Each guest's share of the link is 156 MB/s, and it may dirty 300 MB/s of anything. The matcher's deltas are also on every reply's
path, a thousand times a second. [remus.md](remus.md) says why the published methods fall short, and
[docs/compression.md](../docs/compression.md) has the current figures. Tuning used seeds 1 to 3. Seed 41 was meant for the report, but it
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

## Targets

| Target | Result on seed 57 |
|---|---|
| Matcher: at most 1/2 of unlimited XBZRLE | met: 0.37 at 25 ms, 0.46 at 1 ms. At light effort and 25 ms it is 0.81. |
| Matcher: at most 1/100 of XBZRLE with 64 MiB | **missed**: 1/67 at 25 ms, 1/49 at 1 ms |
| Others: within 5% of the best known method | met; smaller on all but noise, which is equal |
| Records, text and shifted pages: at most 1/2 of unlimited XBZRLE | text 0.32 and B-tree 0.04. Records are on the line: 0.498 at 25 ms and 0.502 at 1 ms. Seeds 58 to 62 give 0.31 to 0.40. |
| Noise grows by under 1% | met: no more than its framing |
| Sparse pages: no more CPU than XBZRLE, before zstd | met against XBZRLE with its cache: 0.41 against 1.42 microseconds a page for the matcher at 1 ms, and 1.17 against 1.43 at 25 ms. Handed the old page, XBZRLE takes 0.38 and 1.25. |
| Records: at most 0.6 core | **missed on this seed**, on a machine with every core busy: 0.67 at 25 ms and 0.75 at 1 ms, with the guest's comparison. zstd on the wide columns is over half of it. Seeds 58 to 62 took 0.36 to 0.76. |

The miss of 1/100 has two causes. With 1 GiB of state nearly half of the matcher's dirty pages hit a 64 MiB LRU cache, so the target is 1.6 MB/s, or 63 bytes
a request. (With 12 GiB, XBZRLE needs 206 MB/s.) And a request changes about four pages and appends a FIX report to the history. In a 1 ms epoch of 25 requests,
page numbers, lines and masks took 0.9 KB and the values 2.5 KB. The same reports cost 1.3 KB as replies.
Compressing the history against the replies could save part of that, but a delta would no longer stand alone. That was not tried.

Text costs more than a core at any setting tried: zstd's level -1 saved 15% of the time, and sent 39% more bytes.
