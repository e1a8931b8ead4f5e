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

A host of 0.5.0 can become a replica at any time, and is then sent old entries. So only a workload with an address has split lines: 0.5.0 cannot read its record at all. Once 0.5.0 need not be served, `flat_form` can give them to all, and the writer of `0x86` can go.

## What it gains

The same recorded chunks of 96 requests went through both coders, and came back equal. Times are the least of twenty rounds.

| A request | Bytes of delta | Of replies | µs for the delta | For replies | To decode | Instructions in all, with AVX2 |
|---|--:|--:|--:|--:|--:|--:|
| Packed words | 226 | 43 | 0.37 | 0.48 | 0.37 | 8,600 |
| Split lines | 178 | 20 | 0.52 | 0.22 | 0.30 | 5,800 |

I had expected a third of the CPU, and got 85%. An edit's place depends on the one before, through two loads, a comparison and a count of bits: about 25 cycles, twenty times a request.
Cutting the instructions from 6,500 to 5,800 changed no time. Finding the field's end beside the first difference, and not after it, saved a tenth.
Pairing fields by their number would break that chain, for about five more bytes. It would save 0.1 µs of a burst's 16, and was not built.

## Other coders of the partial lines' words

Counted on the same chunks, and not built.

| A word becomes | Bytes a request |
|---|--:|
| **A packed word, as before** | 76 |
| A mask of the bytes that differ from the last line of its kind | 92 |
| The same against the last word at that place in any line | 126 |
| Its low bytes that differ from the last line of its kind, or a recent word, or digits | 68 |

A pointer comes two or three times in one request, which the table of recent words finds and no earlier line does. The last row would add a step for each word to both sides, for 4% of the bytes.
Coding a line's number against the last line of its kind saved 2 bytes of 30, so it is only coded against the previous line.
