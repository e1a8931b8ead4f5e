# Bug 15104: a gateway that goes back to 0.6.0 in an outage resets its clients (open)

- **Found by:** a model tester. A client had over 64 KiB waiting, which the new gateway had read ahead.
- **Cause:** by reading, 0.6.0 makes one event of all held input, which the primary cannot take.
- **Proposed, and not tried:** a new version of the handover while any client holds that much, so that 0.6.0 refuses.
- **Test:** its script in `tests/open_bugs`.
