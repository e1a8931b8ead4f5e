# Split lines, and text as edits

This goes on from [packed-words.md](packed-words.md). Figures are from a virtual machine with Intel Xeon cores (AVX-512, 2 MiB of L2), beside compilers, unless a table says otherwise.

## The problem

An entry took 269 bytes for each of the matcher's requests, and both witnesses write them. Coding them was also two fifths of a primary's CPU, and over half of a standby's.

| A request, in epochs of 4 ms | Raw | Packed | Why |
|---|--:|--:|---|
| 2.8 full lines: the history of replies | 181 | About 85 | Its text starts at any byte, so the same field is a different word each time |
| 13 partial lines, with 34 words | 138 | 76 | Pointers, counters and ids |
| 15.8 heads | 95 | About 65 | Two words each, with a tag for each word |
| Replies | 229 | 43 | A mask against the reply before, which a longer sequence number shifts |

The primary packed 120 words a request, unpacked 80 of them again to find quotes, and indexed them all.

## The design

- **Full lines go apart from partial ones.** They are then the guest's new records, in order. They are cut into stretches of text and what lies between.
- **A text is edits of an earlier one** that has as many separators. An edit keeps some bytes, and replaces the rest of a field, so it takes one byte and a longer number shifts nothing. The new letters take half a byte each.
- **A partial line has a byte for its kind:** its mask, and the size of its number's code.
- **A reply's quote is expected to be the next text.** That takes one comparison, and no bytes. The index is made only after several misses.
- **The thread remembers the last full lines that it coded,** by their coding. So nothing is unpacked again, and no caller can hand it the wrong bytes.

Nothing in it knows FIX, but for the separator's place among the sixteen short letters.

A host of 0.5.0 can become a replica at any time, and is then sent old entries. So only a workload with an address has split lines, since 0.5.0 cannot read its record. [Others had them for a while](#behind-gateways). Once 0.5.0 need not be served, `flat_form` can give them to all, and the writer of `0x86` can go.

## What it gains

The same recorded chunks of 96 requests went through both coders, and came back equal. Times are the least of twenty rounds.

| A request | Bytes of delta | Of replies | µs for the delta | For replies | To decode | Instructions in all, with AVX2 |
|---|--:|--:|--:|--:|--:|--:|
| Packed words | 226 | 43 | 0.37 | 0.48 | 0.37 | 8,600 |
| Split lines | 178 | 20 | 0.52 | 0.22 | 0.30 | 5,800 |

I had expected a third of the CPU, and got 85%. An edit's place depends on the one before, through two loads, a comparison and a count of bits: about 25 cycles, twenty times a request.
Cutting the instructions from 6,500 to 5,800 changed no time. Finding the field's end beside the first difference, and not after it, saved a tenth.
Pairing fields by their number would break that chain, for about five more bytes. It would save 0.1 µs of a burst's 16, and was not built.

## What came after

Each row is one change, on the same chunks.

| Change | Bytes a request | µs on the primary |
|---|---|---|
| A partial line that comes again with no other words is dropped. One a request does, having lost its tag | 198 to 192 | The same, and 0.02 less to decode |
| The guest drops it instead, by a table of places in its log. Not kept | 8 less | 0.11 more in the guest, which misses that table in the cache |
| Through gateways, replies quote the values that the thread coded last, and do not unpack them | The same | 0.2 less |

With effort, the lines at first went as before, through zstd. A host takes that way behind a round trip of 0.5 ms, and for a slow disk, so it matters on a real rack.

| With light effort | Bytes a request | µs to encode | To decode |
|---|--:|--:|--:|
| The plain log through zstd | 205 | 5.6 | 1.27 |
| **Split, with Huffman codes for the edits and the kinds** | 184 | 1.3 | 0.51 |
| And for the letters | 182 | 1.5 | 0.59 |
| zstd for the edits and the kinds | 176 | 1.75 | 0.58 |
| And for the words, in place of packing | 175 | 2.5 | 0.78 |

Edits cut prose into pieces in which zstd finds less: records of 100 letters grew by 35%. So with effort a text goes whole unless its edits save a third.

## Twenty guests

32 vCPUs of AMD EPYC that ran nothing else, by `bench/account --guests 20 --burst`, with witnesses on the one disk. The two builds took turns, on three seeds, before repeated lines were dropped. Primaries still read each socket at once.

| | Packed words | Split lines |
|---|---|---|
| To the standby, MB/s | 150, 149, 150 | 109, 109, 110 |
| In the burst, µs a request on the primary | 9.0, 8.4, 8.2 | 8.5, 8.1, 8.5 |
| On the standby | 1.55, 1.53, 1.62 | 1.45, 1.50, 1.47 |
| The worst server's p99, ms | 369, 254, 319 | 225, 303, 129 |

The bytes fell to 0.73. The CPU hardly moved, and the p99s overlap.

## Behind gateways

| Way to keep split lines from a host of 0.5.0 | Verdict |
|---|---|
| Write them only while every replica is new | An old host can join at any time, or restore the workload, and then needs entries that are written already |
| Code an entry anew for an old peer | Entries leave a host in five ways. And a host that goes back to 0.5.0 could not read its own log, though it counts as a disk |
| A flag of `ccr create` | Safe, but hardly anybody would gain |
| **`create` marks the spec if no listed host or gateway runs 0.5.0** | Built, in 59908d45. 0.5.0 cannot read such a spec, and placement, notaries and `set` know that rule from addresses |

The price is that a daemon of 0.5.0 which joins later has no part in those workloads. Older workloads stay as they are, so an upgrade in place can still be undone.
That was tried with the last release: a witness's host and a gateway went back to it, the workload got another witness and went on, and the next one to be created had the old form.

`bench/account --guests 20 --gateways 2 --burst` sent 0.76 and 0.77 Gbit/s with split lines, against 1.05 without. The primary's and the standby's CPU did not change. A tenth of that machine's CPU was stolen, so its p99s say nothing, and one run of three failed its check of `protected` each way.

**That was taken back before any release.** On a quiet machine the steady rack's typical reply had risen from 12 ms to 15.

| Through gateways, in ms | Split lines | None | An older build |
|---|---|---|---|
| Typical reply, beside 9b280383 | 16.6, 14.6, 14.6 | 13.8, 12.8, 12.5 | 14.1, 12.4, 10.9 |
| The same in another sitting, beside 59e814cd | 14.7, 14.7 | 12.8, 12.7 | 11.9, 11.7 |
| The worst server in each burst | 143, 150, 131 | 176, 137, 150, 162 | 135, 141, 152 |
| Epochs a second | 122 to 130 | 157 to 162 | 162 to 165 |

They saved 14% of the link, and a fifth of the disk's bytes. But the tick settled a third longer, though the rack used no more CPU, and why is not known. The ration was not the cause.
So they cost 2 ms and shut out 0.5.0, for nothing that a client sees. [The tick's aim](parking.md#the-ticks-aim) made up the rest.

## Other coders of the partial lines' words

Counted on the same chunks, and not built.

| A word becomes | Bytes a request |
|---|--:|
| **A packed word, as before** | 76 |
| A mask of the bytes that differ from the last line of its kind | 92 |
| The same against the last word at that place in any line | 126 |
| Its low bytes that differ from the last line of its kind, or a recent word, or digits | 68 |

A pointer comes two or three times in one request, which the table of recent words finds and no earlier line does. The last row would add a step for each word to both sides, for 4% of the bytes.
Of a request's 9 words that take all four bytes, 2.4 point into a line that is logged nearby. Naming that line would save about 6 bytes, for a search.
Coding a line's number against the last line of its kind saved 2 bytes of 30, so it is only coded against the previous line.
