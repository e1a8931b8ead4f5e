# Bug 310: replies waited for a laggard that could take no entry

- **Found by:** `bench/faults standby/cgroup-3`.
- **Cause:** a laggard counted as caught up once little was left to send it. But a stall leaves it a backlog to apply, for which it shuts its window. It was then awaited again, and a replica that waits for credit is never late.
  So clients sat out its next stall, 100 ms in that row, or for as long as its backlog lasted.
- **Fix:** a laggard whose window is shut does not rejoin, and gives up an attempt that has begun.
- **Test:** `SteppingAside.NorDoesOneThatShutsItsWindowThen`.
