# Bug 11709: a device whose MAC changed stranded every client

- **Found by:** a model tester.
- **Seen:** connections hung, under `protected`.
- **Cause:** the primary read its device once.
- **Fix:** it takes each of the host's looks at the device, and announces a new MAC.
- **Cost:** none.
- **Test:** `Proofs.AnAddressFollowsItsDevice`.
