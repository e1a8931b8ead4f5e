# Bug 886: `drain` on a small disk made a gap

- **Found by:** a tester's script, `archive-drain-on-a-small-disk-makes-a-gap`.
- **How it showed:** With 900 MiB free and no archiver, an old witness of a few MiB went at once, and the trail lacked 205 replies.
- **Cause:** It stayed only with 1 GiB free, and three times its size.
- **Fixed:** A smaller reserve only moved the limit. A drained host takes no new copies, so it now keeps the witness whatever its room. `set` and `rebalance` leave their hosts in use, so they wait for the archives before each move.
  A witness that a failure or an upgrade has replaced still yields a short disk to copies that protect replies, and that gap is named.
- **Test:** `test_old_witnesses_outlast_a_restart_on_a_small_disk`. `tests/open_bugs` has the upgrade.
