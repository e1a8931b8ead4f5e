# A flat log of lines, and replies that quote it

Figures are from AMD EPYC (family 26) with AVX-512. Those marked *busy* were taken beside compilers, and compare only within their table.

## The problem

A burst is [bound by CPU](roofline.md#the-burst), and a guest's microsecond counts twice, since the clients share its cores. A request's changes were handled four times.
The guest found each line's page in a hash table, sorted the pages, and made a patch of each. The primary split the patches into streams. The standby joined the streams into patches again, and applied those.
It also decompressed and copied every reply, though nearly all were confirmed a millisecond later. And 140 bytes of each reply travelled twice, because the matcher keeps it for resends.

## The log

A miss now copies its line to the end of a log. At the epoch's end one loop compares each with memory, and writes the line's number, a mask of 4-byte words, and the words. The primary checks the numbers and sizes in a copy, and the standby writes the words.

Page faults, digests and large epochs still need the table of pages. A first probe let both hold the same page. That is wrong in two ways: undo must know which copy of a line is older, and a dense page's moves would read an "old page" that no replica has.

| Way to keep them apart | Verdict |
|---|---|
| A page is in one or the other, and the log is folded into the table before any page joins that | Chosen. A fault costs the lines so far their gain, and nothing else changes. |
| Fold only if the faulting page is in the log | Needs a search of the log at each fault, or a filter on the path of each miss. Not built. |
| Note with each saved line how long the log was | The table saves a page's lines at different times, so that is a number for each line. |

A line that loses its tag is logged again. That is 0.7 of a request's 13.5 lines, and 12 bytes. Undo goes backwards, and the delta only repeats some words.

A dense writer is better off with the table: it takes 8 misses for a page, and its pages go whole, which a merge can skip. So 64 lines in a row end the log for that epoch.
The first test for that compared only the line 64 places back, and random stores over 400 KB met it in one epoch of four.

The host asks for the log by a flag in the channel, where 0.4.0 has padding. So a new guest on an old host never uses it, an old guest ignores it, and no version had to rise.
The host asks only while it would not compress. On a short link the guest therefore makes exactly 0.4.0's patches.

| Guess | Result |
|---|---|
| The comparison needs no prefetch, since its loop has no branch | Wrong. It took 0.43 µs a request, 78% of that at the load of the new line. With a pass of prefetches first, the guest's p99 pause fell from 190 to 250 µs to 64 (*busy*). |
| Words cost about as many bytes as patches | Wrong: 385 a request, against about 310. Of the 385, 81 are heads, 169 the history's text, and 66 are zeros. |
| Masks of bytes would win that back | By a count over 400 epochs they would save about 27 bytes, and need a slower loop without AVX-512. Not built. |

## Quotes

The probe had the guest's `memcpy` remember its last copy into state. What ships leaves the guest alone: the primary indexes the delta's new bytes at every 16th, by keys of 32, and probes the middle of each reply.
It so finds replies that were built in the state, or copied by inline code, also in guests of 0.4.0, and it trusts nothing. Short keys would not do, since all reports share them.
It takes the values from the encoded delta, even if it must expand that again, so that no mistake in plumbing can quote other bytes than a replica has.

The rest of a reply is masked against the one before. With zstd it is left whole. A request's 234 bytes of replies become 69 with no zstd.

| The matcher's replies on a short link, MB/s | 1 ms epochs | 5 ms | 25 ms |
|---|--:|--:|--:|
| zstd alone | 1.11 | 0.86 | 0.91 |
| With quotes | 0.65 | 0.81 | 0.91 |

In long epochs the history goes as whole pages, or in an earlier chunk, and neither can be quoted. That is also why a guest that logs lines closes its epoch at 3,000 of them.

A replica reads only the updates' heads, and leaves the output in its entry. A silent gateway's few bytes would pin whole entries, so output is decoded once 8 MiB of entries have followed it.

## Batches on the standby

A standby that applies each entry as it is released finds its code and the guest's hot lines evicted. The probe waited 40 ms, and 400 ms in a surge, but a takeover must finish that backlog first.
So a batch starts when it would take 1 ms, at the pace of the last few, or is 40 ms old. Under that bound a surge could put off only a millisecond of its work, so it gets no rule of its own.
With idle cores a batch would only delay acknowledgements, so it needs over half of them busy.

## What each step gained

`bench/account --guests 20 --burst --resident 64MiB --warm-up 1 --seconds 5 --witness-dir tmpfs` on 32 cores, with switches in one build, and no zstd in any row. Cells are µs a request, burst/steady.

| | Guest | Primary | Both witnesses | Standby | With gateways and upkeep | Worst p99, ms |
|---|---|---|---|---|---|--:|
| Patches, and replies as they are | 6.73/7.46 | 3.05/4.22 | 2.17/3.90 | 2.23/2.77 | 18.4/29.0 | 238 |
| And lines | 5.43/5.84 | 3.17/4.15 | 2.56/3.57 | 2.12/2.08 | 18.6/26.2 | 184 |
| And quotes, decoded lazily | 5.57/5.86 | 3.03/4.14 | 2.20/2.61 | 1.88/1.92 | 17.8/25.5 | 164 |
| And batches | 5.33/5.57 | 2.92/3.99 | 2.17/2.48 | 1.80/1.70 | 17.4/24.4 | 158 |

That is one round of three. In the other two the machine's host took its cores away for 380 and 580 s in all, and five of their eight runs were void, as not `protected` or for a needless failover.
The three that counted had 6.5/7.8 for the first row's guest, and for the standby 1.97/1.97 without batches and 1.87/2.01 with them. So the guest's gain is clear, and that of batches is within the noise.
The gateways took 1 µs more in the burst with lines. A guest that closes its epochs at 3,000 lines sends them more and smaller batches, so those epochs are now [corked](corked-epochs.md).

The targets were 4.1/6 for the guest, 1.5/4 for the primary and 0.6/1.8 for the standby. The steady ones are met, and the burst's are missed.
Of the guest's time the runtime had about a sixth, before that prefetch was added: 7% to save lines, two thirds of which waits for the line itself, and the rest to compare and count them. The primary's coding is 0.25 µs.

## Faults aimed at all three

`ccr-journal-guest` keeps each reply, and its clients know every byte that they should get. Its requests also lose tags, sweep, fault, and overflow both the log and the pool.
Three clusters took 94 faults in random order, each followed by `ccr verify` and the guest's own audit. Replies could be read in the witness's log just before each, so those epochs were flat.

| Fault | What it aims at |
|---|---|
| A crash after 40 to 60,000 stores, with or without a page fault; a guest killed from outside | Undo of the log, of a folded one, and of an epoch that cannot be undone |
| Crashes while a standby or a witness is refilled | Lines in the copy window, and undone pages |
| The primary is cut off from one gateway and killed: alone, with the standby, or with every host | Quotes decoded by a standby, and from a log that merges every 4 MiB |
| The standby is frozen and the primary killed; a switchover; an upgrade that keeps the heap | A backlog that is still to be applied |
| The standby's link falls to 1 MB/s for a second | From lines to pages and back |

Nothing was lost or wrong. `tests/system/test_lines.py` keeps four of them. CPUs without AVX2 and guests of 0.4.0 were left to their unit tests.

## Compressing the flat log

Bytes count twice on a disk that two witnesses share, so light compressors were tried on 400 epochs of 117 requests. Cells are a request's bytes and µs to pack them (*busy*, through Python).

| | Stored | LZ4 | zstd -3 | zstd 1 |
|---|---|---|---|---|
| Words | 293 | 165, 0.8 | 157, 1.05 | 124, 1.2 |
| Heads | 81 | 67, 0.24 | 69, 0.3 | 54, 0.5 |

A byte costs [about 3 ns](cheaper-bytes.md) further on, so LZ4 would save 0.4 µs for 0.8. None ships.

## Dense guests

`records` at 294 MB/s took 2.0 cores (*busy*), and twenty on 32 cores may take 1.5 each.

| Part | Cores |
|---|--:|
| Guest, a third of it faults | 0.41 |
| Primary: zstd; its own codec; kernel and cipher | 0.26; 0.20; 0.28 |
| Standby: zstd; the rest | 0.13; 0.20 |
| Two witnesses on tmpfs, with their merges | 0.55 |

A primary with no CPU to spare for zstd sent records whole, at a cost on every later hop. At light effort it now packs their columns, and skips only zstd. `bench/codec --kind records --resident 32MiB --epoch 5ms`, seeds 57, 71 and 72:

| Effort | MB/s | µs a page to encode | To decode |
|---|---|---|---|
| Light, before | 301 | 1.4 to 1.8 | 0.2 to 0.3 |
| Light | 169, 153, 131 | 2.9 to 3.6 | 1.2 to 1.5 |
| Thorough | 119, 112, 87 | 7.4 to 9.2 | 3.4 to 4.0 |

**Twenty at 300 MB/s are missed by far.** `bench/link --case records --scale 1 --seconds 4 --resident 64MiB` gave 61 to 77 MB/s for the slowest, in three runs on cores that their host often took away.
The link carried as much as was dirtied, so those primaries had chosen no effort, and only light effort packs columns. [Packed fields](dense-guests.md) came next.

Not built: in a sweep the guest copies both versions of each page to its host, which compares them again and sends the new one. Sending only that would halve the ring's traffic and the number of entries, for an estimated 7% of the CPU.

**Half of 0.4.0's bytes on a short link is missed.** Thorough effort sends the same pages as before. For the matcher [context mixing](codec.md#the-matchers-floor) gained only 27%, at 500 times the CPU, and quotes save a tenth in short epochs. Nothing stronger was tried for the other guests.
