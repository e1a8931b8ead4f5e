# Bug 90: an endless `ccr_send` filled its host's disk, and then its memory

- **Found by:** a model tester of the core.
- **Cause:** a guest was paused for its output only between callbacks, and what the disk refused stayed in memory.
- **Fix:** an epoch's output waits on the host, in the spill's share of the disk and then of spare memory. A callback that outgrows both, or the image's size plus 4 GiB,
  is a crash of its input, and is undone. A cap at `--client-buffer` would be wrong, since a client that reads gets more than that.
- **Test:** `test_an_endless_sender_is_a_crash_of_its_input` and `OpenEpochTest.AnEndlessSenderIsEndedAtTheLimitOrWithoutRoom`.
- **Cost:** a large reply reaches the replicas only after its callback, and beyond 16 MiB passes through the primary's disk once more.
