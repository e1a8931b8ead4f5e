# Bug 128: a full disk and one large epoch destroyed a standby

- **Found by:** a model tester of disks.
- **Cause:** a spill that failed broke the copy, though its image was whole.
- **Fix:** it uses memory that the host can spare. With none, the standby refuses the entry and stays whole. Spills also leave half of the free disk to others.
- **Test:** `SpillTest.WithoutADiskItTakesWhatMemoryIsSpare`.
- **Cost:** up to half of a host's unclaimed memory, while its disk is full.
