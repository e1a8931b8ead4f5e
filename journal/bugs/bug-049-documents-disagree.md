# Bug 49: the documents disagreed in sixteen places

- **Found by:** earlier checks.
- **Cause:** each page stated limits of its own.
- **Fix:** each of the sixteen was read against the other pages, and a limit now stands once, with links to it.
- **Test:** none; it is prose.
- **Cost:** none.
