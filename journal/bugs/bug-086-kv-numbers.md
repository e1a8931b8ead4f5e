# Bug 86: ZADD, ZPOPMIN and INCR read or wrote numbers unlike Redis

Found by a model tester of the shipped guests.

**Cause.** `from_chars` and `to_chars` have other rules.

**Fix.** Scores are read by `strtod` and written with 17 digits, and an integer must be as Redis would write it. `PING a b` is an error, and SPOP draws a member at random.
In 120,000 random commands, the only answer that differed from Redis 7.0.15 was the wording of the error for a SELECT above 32 bits.

**Test.** `Store.NumbersAreReadAndWrittenAsByRedis`. **Cost.** None.
