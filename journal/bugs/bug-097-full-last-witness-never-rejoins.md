# Bug 97: the last witness never rejoined after its disk had been full

- **Found by:** a model tester of disks.
- **Cause:** One refusal broke a replica for the whole term, though the witness reopened and the record still named it. One passing EIO did the same.
- **Fix:** The primary goes on asking a recorded witness that has refused it, five times a second, and takes it back once it reconciles, which checks that it holds all that it acknowledged. One that `ccr verify` has outvoted is not asked.
- **Test:** `AnyDisk.AWitnessThatWasFullGoesOnInTheSameTerm`, and `test_the_last_witness_goes_on_once_its_disk_has_a_little_room`.
- **Cost:** None.
