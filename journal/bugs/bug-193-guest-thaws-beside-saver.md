# Bug 193: a guest ran again while an upgrade's saver still mapped its image

- **Found by:** a model tester, as a lead from the code. It was not shown on a cluster.
- **Cause:** an upgrade that gave itself up thawed the guest at once, and the process that saves was killed up to 20 ms later. Linux drops a page's write protection if
  one process maps it while another frees it, as in bug 55, so a later store could reach no replica.
- **Fix:** the guest stays frozen until that process has ended.
- **Test:** `Upgrade.ThatIsGivenUpLeavesTheGuestFrozenWhileItsImageIsSaved`.
  It fails without the fix. No test shows that the host reports the saver's start and end, since that race lasts 20 ms and cannot be forced from outside.
- **Cost:** about 20 ms more of a failed upgrade's pause.
