# Bug 10501: a resize on short disks cut a gap into a running archive

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** With disks of three times the image, and no fault, up to 430 confirmed replies left the trail for good.
- **Cause:** A new witness held its log only once it had read the record that names it. On a short disk it had merged by then, and a hold below the checkpoint held nothing, so the next merge took new replies too.
- **Fix:** Such a hold keeps all the log that is left. That alone left gaps of 60 ms: an upgrade's witness also gets entries that no old one has, so it now merges nothing before the swap. Holding only from the entries that convert the image was a wrong guess, since old witnesses on short disks lag too. Any other new witness holds its log while its primary speaks of a record that it has yet to read, and each freeze leaves a prelude.
- **Cost:** An upgrade of an archived workload may be refused on a nearly full disk.
- **Test:** `Following.AHoldThatAMergeHasPassedKeepsAllTheLogThatIsLeft`, and the script.
