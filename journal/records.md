# One record for a frame, and memory that is ready for a burst

This goes on from [cheaper-bytes.md](cheaper-bytes.md), which had weighed a record layer of our own and left it. A profile of 0.4.0's burst then put 0.6 µs of each request in TLS, 1.2 in copies and malloc,
and 0.5 in page faults, of 13.7 in all. The roofline is one pass of AES-GCM at each end of each link, or about 0.2 µs, and no faults.

Unless a row says otherwise, figures are from twenty guests on 32 vCPUs of AMD EPYC (family 25), on a machine that ran nothing else. A temporary build switched ways within one run.

## Records

| Question | Options | Chosen |
|---|---|---|
| How do the ends agree? | The probe mixed its records among TLS's, after the hello's answer. Then two parsers share one stream, and the hello's version decides the cipher. | ALPN. It is inside the handshake, 0.4.0 ignores it, and the TLS state is freed at once. |
| How do keys change? | A flag or a message, as TLS has. Or both ends count. | Counting. Nothing can be lost or forged, and there is no state to get wrong. |
| Which cipher calls? | libipsec-mb directly, as in the probe. Or OpenSSL's EVP over our provider. | EVP. It costs some parameter lookups for each record, and a CPU without AES needs no second path. |
| Where does an entry land? | Opened in place and then copied. Or kept in place, in shared slabs. Or opened into memory of its own. | The last. Decrypting is the copy, the socket's buffer stays in the cache, and a small entry pins no slab. Fills keep nothing, and open in place. |
| When is a record opened? | As its bytes come, or when it is whole. | When whole. The other way would allocate 4 MiB on the word of a size that is not yet authentic. |

A read that is short of a large record asks for just the rest and the next header. Otherwise a quarter of a fill's bytes would move once more within the queue, by a count on paper.

A frame also went out in pieces of 16 KiB, each of which woke the standby. That rule is for a small congestion window behind a shallow queue. But on a quick link the window never grows, because each piece is acknowledged
before the next. A link that has carried 4 MiB without any congestion now sends whole.

The home witness needed nothing: it already shared the primary's entry.

The probe's gain was 6 to 10% of ccr's CPU, for records and whole sends together. The records that ship were not timed by themselves. Whole sends gave a primary 5.0 µs against 5.3 when steady, in two slots each, which is within the noise.

## The pool

| Option | Verdict |
|---|---|
| Touch 32 to 384 MiB in each daemon at its start, as the probe did | A thousand hosts would not fit on a machine. |
| jemalloc or mimalloc | Not tried. Neither touches memory ahead of need, and the faults are first touches. |
| Hold touched blocks of malloc's, and free them when a surge begins | Not built. It rests on where glibc places things, and on which thread takes a loop's turn. |
| A buddy allocator under a mutex | Not built. While cores are short, its holder may lose its core. |
| **A bit for each 16 KiB, claimed by compare-and-swap, and a size that follows the traffic** | Ships. A daemon under 8 MB/s has no pool. |

It sits behind `operator new`, so no caller changed. Sanitizer builds leave that out, and see every allocation.

| In a burst, medians of three in each of two runs | Without | With |
|---|---|---|
| Hosts' and gateways' page faults for 1,000 requests | 77, 67 | 14, 11 |
| All of ccr, µs a request | 16.3, 15.6 | 15.9, 15.9 |

So the faults are gone, but the CPU that this saves is lost in the noise. By the profile it is about 0.3 µs. Those were later bursts. A run's first had 34 to 45 faults, against 115 to 130 before.
What is left is buffers of over 1 MiB, and threads that are no loops.

A review found that the pool came on top of a tight host's memory, where touching it could call the OOM killer. It is now at most 1/128 of `--memory`.
And a test under load found an idle witness's host above its 12 MiB. The pool held only 1 MiB of that. A link's queues kept the size of their largest frame, so they are now freed after 5 s, and malloc has no fast bins, which can keep an arena's end from shrinking.
The two were not measured apart.

## A second reading, and faults

A model that had not written the records read them against OpenSSL's pages on read-ahead, ALPN and the exporter, and against RFC 8446's limit for one key.

| Question | Answer |
|---|---|
| Can OpenSSL swallow the first record with the handshake? | Only with read-ahead, which is off. |
| Can a nonce serve twice? | No. Each link has a new X25519 share, each direction its own label, and a sealed record is sent or its link ends. |
| Do both ends renew at the same record? | Yes. Each decides before a record, from the count and sizes of the earlier ones. A key seals under a thousandth of the RFC's limit. |
| Does unauthenticated text escape? | No. It is opened before the tag is known, but only handed on afterwards. |
| Is ALPN's reversed return value heeded, and may the choice point into the offer? | Yes, and yes. |
| What does a wrong size do? | It stalled the link: [bug 330](bugs/bug-330-damaged-size-stalls-link.md). |

Then every link of a real cluster went through a relay, under two counting clients and one that checked values of up to 400 KB. Four directions first carried 280 to 1,090 MiB, so they renewed their keys up to four times.
About a hundred cuts, delays, repeats and flipped bits followed. No answer was wrong, no client waited much longer than the longest delay, and all copies were equal. The same held with a standby and a gateway of 0.4.0.

Tight memory cgroups found [bug 331](bugs/bug-331-pool-outgrows-cgroup.md).
