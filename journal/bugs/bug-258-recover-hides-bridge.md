# Bug 258: `recover` did not name a bridge that it passed over

- **Found by:** a model that followed a lead on handbacks.
- **Cause:** a bridge whose handback reports a problem is left out, even if a disk only lacks room. On a real cluster with two full disks, `recover` said just "no running host has a whole copy". With an older whole copy at hand it would advise `--force`, and that would say only that replies may be lost.
- **Fix:** the refusal, `--dry-run`, the outcome and its event name that bridge and its problem. Force still does not count it among the copies to delete.
- **Tried:** on paper, letting force choose it. The handback would fail again, so force could never bring the workload back.
- **Test:** `Recovery.ABridgeThatIsPassedOverIsNamedWithItsProblem` was seen to fail without the fix.
- **Cost:** none.
