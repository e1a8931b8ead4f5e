# Bug 10304: a `set` that failed undid the one that succeeded

**Found by** a model tester.

**How it showed.** Of two `set --port`, the loser put the first ports back. Of two `set --address`, it freed the winner's claim, and another workload got that address.

**Cause.** The roll-back did not look at what the record had by then. Claims were written before the swap and freed after it, by whatever the record lacked at that moment. And the command's last swap wrote its ports a second time.

**Fix.** Claims are written in the swap's transaction, and dropped only while the sealed record that lacks them is unchanged. A command stops waiting once the ports are no longer its own, and takes back only its own change. See [Claims follow the record](../claims-follow-the-record.md).

**Cost.** One more read for a swap that changes claims.

**Tests.** `test_a_command_takes_back_only_its_own_change`, and `NotaryClient.ClaimsAreWrittenWithTheRecordAndCountOnlyWhileItHasThem`. The tester's script is `tests/fixed_bugs/bug_10304_failed_set_undoes_the_one_that_succeeded.py`.
