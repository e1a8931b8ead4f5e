# Bug 289: ccr-kv applied a transaction that it had refused

- **Found by:** a model tester with redis-py, whose `pipeline()` sends `MULTI` unasked. The client raised an error, and the count had risen.
- **Cause:** `MULTI` and `EXEC` were unknown, but the commands between them were not.
- **Fix:** `MULTI`, `EXEC`, `DISCARD`, `WATCH`, `UNWATCH` and `RESET`. The saved state has version 2 for them, and is still written as version 1 whenever that can hold it.
- **Tests:** `test_like_redis.py` compares 20,000 random commands on three connections with Redis 7.0.15, byte for byte. `FullStore.*` runs on the real allocator. `Store.*` has the upgrades and the rest.
- **Cost:** one more table look-up for each command, and up to 1 MiB of heap that is set aside but never written.

## Its kind

The danger is a command that Redis takes and `ccr-kv` refuses, with others already sent behind it.

| Refused | Its followers | Now |
|---|---|---|
| `SELECT 1` | Wrote to database 0, or flushed it | There are 16 databases. Closing the connection would have been safe too, but would shut those clients out. After `SELECT 16` the database stays, as in Redis |
| `WATCH` | Would have run unguarded | It works. One that finds no room closes the connection |
| An option or a command that is lacking, in a transaction | Would have run without it | It dooms the transaction. `ZADD`'s options took a check of their own, since they do not show in the number of words |
| `POST` and `Host:` | The body of an HTTP request ran as commands | The connection closes, as in Redis |

Each other command was read for a change before its last check, and none had one.

## A full heap in mid-EXEC

Redis checks its limit beforehand and may then overshoot. A guest cannot.

| Option | Why not |
|---|---|
| `-OOM` for each command that does not fit | It follows the letter of Redis's rules, but leaves a transfer half done |
| Copy each key that it touches | The cost grows with the collection, not with the transaction |
| An undo log | Every command would need its inverse, undoing a pop can itself need memory, and replies would wait on the heap |
| **Set aside an upper bound, which `new` takes back when it fails** | Chosen. It refuses a little early |

The bound knows the allocator's slabs. At first it was one block, which a fragmented heap could not give, however much was freed. Now each slab's room is a piece of its own.
If it ever falls short, the guest crashes on purpose, and ccr undoes the epoch.
