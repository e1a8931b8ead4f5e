# 330: one changed bit left a gateway's clients waiting, under `protected`

A relay between the real programs flipped one bit of a record's size, on each link into the primary's host. No client had a reply in the 12 s that the test then waited, and the workload stayed `protected`. It was never released.

The size is the cipher's additional data, so the change would have shown once the record was whole. But that needed 2 MiB more, and a waiting gateway sends only keepalives.
The primary takes any bytes that arrive as a large frame on a slow link, and answers in the keepalives' place. So neither end had a reason to dial again. TLS's records have 16 KiB at most, which bounds the same wait.

| Option | Verdict |
|---|---|
| A deadline for each record | A slow link looks the same, and must not be cut. |
| A second tag, for the header alone | Another pass of the cipher for each record. Whoever changes bytes on purpose can as well pass them on slowly. |
| **Four bytes that check the size** | Ships. |

`Records.AreNotAwaitedWithAnyTwoBitsOfTheHeaderChanged` and `OnThePath.AChangedSizeEndsTheLinkAtOnce` test it.
