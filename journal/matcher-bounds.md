# What a trader can make the matcher do

Testers halted the book, or had others' orders refused, in seven ways (bugs 680 to 684, 689 and 691). Each was a loop or an allocation whose size a client chose. These are all of them.

## Time

| Loop | Bound |
|---|---|
| Levels that a fill-or-kill order adds up | 4,096, and the totals are kept. If that does not decide, the walk below does. |
| Orders that one order trades with | 8,192, and [its rest is canceled](time-priority.md) |
| Withdrawn orders in an order's way | 16,384, or 2,048 that each take a level or a report with them. Then it is canceled too. |
| Cancels after a disconnect or a reset | 2,048 in a slice |
| Costly messages in a row | The next costly one waits once its connection's own credit is 8 ms in debt. It takes a turn on the shared credit, whose debt ends at 16 ms. |
| Ordinary messages in a callback | 64 KiB. In the line, and at a close, every fill is charged, and the work ends with the credit |
| A resend | Its connection's credit, and then the shared one |
| Fills when numbers start again | None: the list is spliced |
| Fills that a receipt frees | 65,536 |
| A look for a receipt among waiting input | 4 MiB, and charged |
| A search of the fills, or a doubt of them | A search takes 4,096 steps at a time. A doubt is [one mark](bugs/bug-10906-search-of-a-million-fills.md) |
| A search of the history | One step for 256 numbers, and charged |
| The depth of a book, and chains of names | Salted from the clock, so a trader cannot work out a bad case |
| Password checks | A fifth of the time, in rounds |
| Connections, at a tick or a reset | The listed traders and the strangers' budget. With `--open`, only the gateways' limits. |

## Heap

| Allocation | Bound |
|---|---|
| Fills without a receipt | 4,096 for each session. Beyond that, absent and late sessions together get two thirds of what is free. |
| A session's orders, with their levels and routes | It leaves a slot for every eight orders |
| Accounts | A session that has opened 4,096 leaves a slot and a place in the table for every eight |
| Waiting input and output | 4 MiB each for a connection, and 64 KiB behind a Logon |
| Done orders, former names and the history | Fixed. All share them, so a busy trader shortens others' memory. |

## Choices

- **Totals in the book.** Keeping them exact would write a path of levels for each order, and so dirty more lines on the main job. They are lazy instead, and fit in a level's padding.
- **Long sweeps.** Refusing them is simplest, but then a trader with many orders of one share shuts out large buyers. They went in slices while their symbol waited, which [lost time priority](time-priority.md). Now the first slice trades, and the rest is canceled.
- **Withdrawn orders** used to leave the book in runs, with no write to those within, on a list that all sessions shared. A small session's cancels then waited behind a large one's. Each now leaves by itself.

`bench/conduct` times another symbol's trader through the three worst cases.

## The settings of 0.6.0

A session with over 4,096 live orders must leave room for an eighth as many. One that has opened 4,096 accounts must leave room for an eighth of all accounts. When the heap is full, new orders and replaces that lose their place are rejected. Logons, cancels and resends still work, on a reserve that orders cannot take:
2 MiB, a 64th of the history, 7 KiB for each session with live orders, and a 16th of the orders' memory up to 64 MiB.
