# Bug 886: want of room made a gap in the archive

- **Found by:** a tester's script, `archive-drain-on-a-small-disk-makes-a-gap`.
- **How it showed:** With 900 MiB free and no archiver, an old witness of a few MiB went at once, and the trail lacked 205 replies.
- **Cause:** It stayed only with 1 GiB free, and three times its size.
- **What failed:** A smaller reserve only moved the limit. An exception for drained hosts left upgrades and failures. Waiting for the archive before an upgrade would leave the entries between that wait and the swap.
- **Fixed:** A replaced witness stays until the archive has its log, whatever the room. Deleting the reserve was not enough, since two more paths did not ask, or did not heed the answer:
  admitting a new witness dropped the old one unless a whole image's room was free, and a folder that did not open was judged with no look at the archives. `Custody::judge` now asks for all three.
- **Price:** With short disks, an absent archiver can refuse an upgrade, or keep a new witness out. `ccr status` names the room. No witness is deleted while its workload lacks two that work, so `--forget` helps only before that.
- **Tests:** `tests/system/test_archived.py`.
