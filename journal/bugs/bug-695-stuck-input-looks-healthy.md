# Bug 695: a gateway whose path lost large packets looked healthy

- **Found by:** a tester, on a real cluster.
- **Seen:** it answered nobody for 35 s, while its `/health` was 200 and `ccr status --check` exited with 1.
- **Cause:** its link timed out every 2 s, and each new link's Welcome counted as reaching the primary.
- **Fix:** if a Welcome shows that the last link delivered none of the input sent on it, the primary counts as missed until some is released. The other direction had the same mistake: after a link that brought nothing beyond its Welcome, the next must be heard from 200 ms later.
- **Test:** `RenewedLink.*`.
- **Cost:** after such a link, the checks pass about 250 ms later.
