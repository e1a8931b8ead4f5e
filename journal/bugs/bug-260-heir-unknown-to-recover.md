# Bug 260: plain `recover` trusted the old record after a bridge had replaced its full witness

- **Found by:** a model fixer, from a lead of the fix for [214](bug-214-full-lapsed-witness.md). Real hosts lost five confirmed replies.
- **Cause:** the bridge's swap names a new witness, and a restore follows on other hosts. If the bridge's disk is full too, or its host dies then, no host of the old record learns of that.
  After a power cut with a lost etcd, while the new hosts were away, all of them answered with the old record.
- **Fix:** before that swap, the bridge's host removes its note of the last record, which a full disk allows. `recover` then misses that host's copy, and refuses.
- **Tried:** on paper, giving the lapsed witness the next term: a forced recovery would prefer it to its heir. And noting the new record: a rolled-back host could then vouch for a witness.
- **Test:** `test_a_bridge_that_replaces_its_witness_leaves_no_note_of_the_old_record` fails without the fix. It fills the standby's disk too, so that an heir is always made. The whole case was run outside CI, and `recover` now refuses.
- **Cost:** if etcd is lost between that removal and the swap, `recover` needs `--force`. A disk that takes no write at all is still [bug 168](bug-168-stale-last-record.md).
