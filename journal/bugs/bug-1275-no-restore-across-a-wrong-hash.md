# Bug 1275: no restore from an archive passed a wrong hash

- **Found by:** reading, beside [bug 1271](bug-1271-failed-check-spoils-the-archive.md).
- **How it showed:** A bit flips on a primary that has no standby. The lag is 0.3 s, and `create --from` refuses every moment after that page's check. If the site is lost, so are those replies.
- **Cause:** A restore took a failed check for damage. It only says that two pages differ, and digests cover every stored byte. With no standby nobody applies the log, so no new base follows.
- **A wrong guess:** The first script seemed to pass. It had killed one of three hosts, so `create` failed earlier, for want of a host.
- **Fixed:** The host makes every check, and keeps a list of the pages that fail. Without `--force` it refuses and names them. With force it warns, and serves the witness's pages, as `switchover` would in a live dispute.
  The first version skipped the checks under force, and so could name nothing: a forced take-over would have passed a flipped page in silence.
- **Tests:** `test_force_restores_a_page_that_differed_as_the_witness_had_it` and `Rebuild.CanKeepThePagesThatFailTheirChecksAndNameThem`.
