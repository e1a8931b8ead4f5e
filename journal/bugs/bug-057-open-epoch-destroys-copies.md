# Bug 57: one endless callback destroyed every copy

- **Found by:** a model tester of the core. A loop that rewrote 64 MiB filled all three disks, and the hang limit then ended the last copy.
- **Cause:** an open epoch had no bound. Each time the guest's pool of pre-images filled, its pages went to the replicas again.
- **Fix:** an `OpenEpoch` on the host passes on 32 MiB of an epoch that has not ended. Later changes wait in spare memory. Once they have no room, or cost over half of
  what their pages would, only the pages are noted, and these go whole from the image while the guest is paused. Stored guests need no rebuild.
- **Not taken:** a first draft passed on changes until they outweighed the image, which still let a broken callback put 16 GiB on each replica's disk. Sending whole pages
  straight after the 32 MiB would multiply the bytes of a sparse sweep by about 60. The host cannot keep pre-images to undo such an epoch: a guest drops them without waiting.
- **Test:** `OpenEpochTest`, and `test_an_endless_writer_costs_the_replicas_little` for both runtimes. Its first version passed without the fix, because each pass
  shifted the table by a word, which the codec sends as a move.
- **Cost:** what an epoch changes beyond 32 MiB, compressed, is sent after its callback and no longer beside it. `ccr verify` may have to be repeated during such an epoch.
