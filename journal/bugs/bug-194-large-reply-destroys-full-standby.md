# Bug 194: a large reply destroyed a standby that had no memory and no disk to spare

- **Found by:** a model tester of the core, once, with a reply of 64 MiB.
- **Cause:** `Replica::apply_through` must keep the output until a gateway confirms it, and failed the copy if it could neither hold nor spill it. A reply that compresses well passes the check on arrival,
  which looks at the entries. A takeover applies the same way, so it could destroy the standby too.
- **Fix:** such output stays in the entry that brought it, which already had room, and is decoded when it is read. Applying an entry now fails only if that cannot be read back.
- **Test:** `SpillingStandby.StaysWholeWithNoRoomForALargeReply`, which fails without the fix. On a cluster, a standby with 32 MiB to spare and a disk of 40 MiB was destroyed by a reply of 200 MiB before the fix.
  After it, that standby took over in mid-reply and sent the rest unchanged.
- **Cost:** none measured. Only a standby without room decodes an entry again.
