# Bug 13508: an urgent byte becomes input when the primary's machine dies

- **Found by:** a model tester.
- **Seen:** of two urgent bytes within the pause, the first reached the guest.
- **Cause:** TCP resends only the last urgent pointer.
- **Fix:** [none exists](../where-no-fix-exists.md#13508-an-urgent-byte-whose-pointer-was-lost), so it is **open**. The manual says so.
- **Cost:** none.
- **Test:** its script in `tests/open_bugs`.
