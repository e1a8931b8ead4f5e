# Bug 13103: the gateways' last check missed a rollback that spanned a change of term

- **Found by:** a model tester.
- **How it showed:** all disks, etcd's too, went back to before a switchover. A gateway remembered a count of 10,000, and the other's clients were told 12.
- **Cause:** the restore took the term number that the lost history had had, and a primary ignored all evidence of its own term.
- **Fix:** evidence of its own term counts if it goes beyond what this primary has released. A gateway of a later term still only deposes it, since that is what a real successor looks like, and the next restore gets the same test.
- **Cost:** none.
- **Tests:** `Rollback.AGatewayExposesOneThoughThePrimaryRepeatsItsTerm`.
