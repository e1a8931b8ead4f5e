# Bug 292: node-redis could not connect to ccr-kv

- **Found by:** a model tester with node-redis 6.4, which begins with `HELLO 3` and does not fall back.
- **Cause:** `ccr-kv` knew only what `redis-cli` and `redis-benchmark` send.
- **Fix:** `HELLO` and RESP3's types. Also what clients send unasked or under another name: `AUTH`, `CLIENT SETINFO`, `SETNAME`, `GETNAME` and `ID`, `DECRBY`, and the fields of `INFO` that say a server is ready.
  `CLIENT REPLY` closes the connection, since its client would take the replies that it had declined for those of later commands.
- **Tests:** `Store.WhatClientsSendUnaskedIsAnswered`, and `test_like_redis.py` in both protocols. node-redis 6.4, ioredis 6.2 and redis-py 4.3 were run once, with their defaults and with a name and a database.
- **Cost:** 48 bytes a connection.
