# Bug 84: an inline SET with backslashes stored other bytes

Found by a model tester of the shipped guests.

**Cause.** `std::quoted` does not read quotes as Redis does.

**Fix.** Inline commands follow Redis's rules. 30,000 random lines of quotes, backslashes and spaces got the same answers as from Redis 7.0.15.

**Test.** `Store.InlineQuotesAreReadAsByRedis`. **Cost.** None.
