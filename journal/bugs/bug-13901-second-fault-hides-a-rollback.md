# Bug 13901: a rollback that a client proved was served on, if the restored primary was replaced first

- **Found by:** a model tester.
- **How it showed:** all disks went back in a power cut. While the guest waited for a client, the restored primary was killed or moved. Its successor reset that client, and served a count of 1 after 201.
- **Cause:** a successor inherited the wait after an outage, but not the doubt of the disks ([bug 10603](bug-10603-address-serves-on-after-a-proven-rollback.md)).
- **Fix:** the restored primary's first entry retires the orphan of the outage mark's slot, which no gateway has. Any primary that inherits both has the doubt, so it ends with the mark.
- **Options that lost:** an offset of the mark counts as progress, which would fall when 0.6.0 retired it. A mark on slot 0 would get into backups. A second live mark is a silent gateway to 0.6.0.
- **Cost:** eight bytes in the checkpoint for each such restore. A primary of 0.6.0 hands the doubt on, but does not act on it.
- **Test:** `test_a_successor_inherits_the_doubt_of_a_restore`.
