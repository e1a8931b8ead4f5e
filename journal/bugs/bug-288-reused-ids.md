# Bug 288: a restored guest gave out old ids again

- **Found by:** a model tester who backed a matcher up, traded 10 shares, went back to the backup, and traded 70. Both fills had ExecID 4, and the manual tells traders to drop the second.
- **Cause:** nothing told a guest that its state had gone back. `recover --force` had the same fault.
- **Fix:** `ccr_on_restore`. The image holds the generation of the last call, and the host gives the guest the record's. The runtime calls it when they differ, and stores the new one in the same epoch. `create --from` writes a generation that no record has.
- **Tests:** `OnRestore.*`, `Restored.*`, `test_on_restore.py`, `test_forced_restore.py`, and QuickFIX with a file store in `test_matcher.py`.
- **Cost:** a restored matcher's two ids have 19 digits, which adds about 24 bytes to a report. A guest with the callback needs hosts that are newer than 0.4.0.

## Where the debt is kept

| Option | Why not |
|---|---|
| The host calls it once, as it restores | It is lost if that host dies before the epoch is replicated, or if the callback crashes |
| A flag in the record, cleared by a later swap | The swap and the epoch are not atomic, so a failover between them repeats the call |
| An input event | It needs a stream in the checkpoint, and so a new format for witnesses and backups |
| A word in the image, carried in the upgrade's stream | A runtime of 0.4.0 refuses a newer stream, so no upgrade could go back |
| **A word in the image, which the host copies in an upgrade** | Chosen. The runtime of 0.4.0 leaves the end of its page unused, so the debt also passes through its programs |

The word is replicated, undone and backed up with the callback's own work, so no fault can part the two.

## What else it took

- **Old hosts.** The linker gives a guest runtime version 3 only if it defines the callback. 0.4.0 refuses that version, and placement keeps such a guest off its hosts. Other guests still run there.
- **The clock.** Until a restarted host has heard another's clock, `ccr_now_ns` counts on from the image's last reading. Ids made of that would lie within the lost history, so the call waits for the time.
- **A crash in it** is judged like the timer's. As a crash outside any callback, it would have been blamed on the runtime's memory, or on a client's input.
- **`upgrade --close-connections`** runs `ccr_on_close` in the old program. It is passed over while the call is owed, since those connections are dead and close after it.

## The matcher's ids

| New ids start from | |
|---|---|
| The old ones, plus a constant or with a count of restores | The same again when one backup is restored twice |
| A random number | They would not rise, and an order's latest state is the one with the highest ExecID |
| The time in microseconds | 16 digits, but 350,000 requests a second at up to three ids each can outrun that clock |
| **The time in nanoseconds** | Chosen. It fits a signed 64-bit number until 2262 |

MsgSeqNum cannot leap in that way, since QuickFIX keeps it in an `int`. Demanding a reset of every session would break a planned move by backup, in which the numbers still match.
So the matcher guards against the two harms of an engine that keeps its numbers. It refuses requests that were first sent before the restore, which that engine resends though it has had their answers.
And it sends a fill without a receipt again after a Logon, since the engine may have taken its number for an old one. Both use fields that the saved state had, so its version stays 4.

## What is left

A server with a `main` is not told, since Linux has no such notice that it could heed. ccr cannot tell which of its words are counters. [No fix exists](../where-no-fix-exists.md#288-ids-repeat-after-a-restore), so the commands warn.
