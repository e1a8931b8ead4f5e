# Passwords and cancel-on-disconnect in the matcher

Anybody could log on as any absent trader, and a trader that lost its line could not stop its orders from trading. Both flags are optional, since 0.4.0's traders send no Password, and may count on orders that rest overnight.

## The hash

The matcher has one thread, so a check stops all trading for as long as it takes.

| Way | A check | Verdict |
|---|---|---|
| One round of salted SHA-256 | About 1 µs | No queue is needed. But the hashes are in every witness and backup, where a password that a person chose would not last, and no common tool makes such a file |
| yescrypt or Argon2 | Tens of ms, and many MiB | yescrypt maps memory, which a guest may not. In the heap, each check would dirty as much as thousands of orders |
| SHA-crypt or bcrypt, from libxcrypt | About 3 ms | Chosen. `openssl passwd` and `htpasswd` make them. Costs over 12 ms are refused |

## The flood

A plain limit on checks keeps trading going, but lets a flood lock everybody out. A back-off for each name lets anybody lock one trader out. A cache of a fast digest after the first success locks nobody out, but then allows guesses at full speed.

So the queue goes by who has failed: clean addresses first, then addresses that have failed for other names, and last those that have failed for this name. All checks get a fifth of the time, and the last kind a 200th, which is below what a p99 sees.
A flood from more addresses than the checks can mark still takes the whole fifth, and honest Logons then wait behind it. A trader that shares both its address and its name with a flood is starved.

## Changing them

An upgrade that copies the heap pauses clients in proportion to its size, so new credentials must come with the heap in place. In that kind of upgrade, what the new program allocates while it can read files is thrown away.
So the table is 2 MiB of globals, of which only the used pages cost anything.

## A session's orders

An order fills its 192 bytes but for four, so two links would have made every slot 256. A walk of the books takes seconds at full size, and a `std::map` adds a search of a tree to each order.
So each session has a row of pointers, and each order keeps its place in three bytes of padding. Without the flag, none of that is touched. The rows are rebuilt as orders load, so the saved state is as before.

All of a session's orders go in one callback. Doing it in slices would let some trade after the disconnect.

## What it costs

These are from a busy machine, whose noise is larger than any difference in CPU time. The table is from `ccr-guest-cost`.

| For each request | Before | After | With `--cancel-on-disconnect` |
|---|---|---|---|
| CPU, µs | 11.7 to 12.7 | 9.3 to 13.4 | 11.5 to 12.8 |
| Delta, bytes | 392 | 381 | 393 |
| Dirty pages | 2.91 | 2.91 | 3.03 |

An honest Logon took 18 ms during a flood from one address, and 526 ms during one from many. `bench/logons` repeats that. How long a large session's cancels take was not measured.

## The settings of 0.6.0

A check takes about 3 ms, in which no order is matched, so a hash that would take over 12 ms is refused. Logons take turns by name and address, about 75 a second.
For a minute or two after a wrong Password, Logons from that address come last, and all of those for the same name share two checks a second. Behind a load balancer, give the gateways [`--proxy-from`](../docs/deployment.md#load-balancers), or all traders have one address.
Connections that have not logged on hold 5 MiB together, and 16 KiB more for each listed trader. Past that, those of the address that holds most are closed.
