# Bug 13314: the take-back of a killed `delete` ignored another site's claim

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** It exited with 0, and both sites served.
- **Cause:** That halt leaves no mark, so the take-back never looked at the archive.
- **Fix:** It reads the archive first. If that is claimed, the halt becomes the claim's.
- **Cost:** It needs the store, or `--forget` first.
- **Test:** The script.
