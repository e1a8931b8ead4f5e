# Bug 19: `protected` stood for a replica whose host kept stopping

- **Found by:** earlier checks.
- **Cause:** each copy measured its own stalls, and forgot one after 100 ms of running. So a host that stopped for long, and ran well in between, was `protected` for most of that time. A copy that had just been made there knew nothing at all.
  The simulator gave these pauses, in ms, for a primary that lost power while the state was `protected`. Each is the worst of 12 seeds, and a dash means that the state never was.

  | Stopped for | Runs for 70 ms | 150 | 200 | 500 |
  |---|---|---|---|---|
  | 150 ms | 440 | 500 | 480 | 380 |
  | 300 | - | 800 | 520 | 520 |
  | 400 | - | 1,000 | 600 | 600 |
  | 600 | - | 720 | 1,440 | 840 |
  | 900 | - | 2,000 | 1,040 | 1,140 |

- **Fix:** no code makes a stopped host take over sooner, so the state tells. One thread in each host does nothing but notice stops. After two of 350 ms within 3 s, no replica there is ready until 3 s pass without one. It is not dropped for that.
  A copy's own thread would not do: its long turns say nothing of its neighbours.
- **Test:** `test_a_host_that_keeps_stopping_gives_no_protection_in_between`, and `HostStops`.
- **Cost:** a thread that wakes 20 times a second. The first stop still comes unannounced.
