# Bug 13603: after a change of the secret, force brought back old settings

**Found by** a model tester.

**How it showed.** The secret was changed, and then every host that held the last record was lost. Force undid a `set --port` and an `--unset publish` without a word.

**Cause.** Nothing renewed the proof of a quiet workload's record, so force took the true one in etcd for a forgery.

**Fix.** A primary that reads its record without a proof swaps. For a workload that is halted or suspended, a notary writes the same record again at its next sweep. That covers the records of 0.6.0 too. If the hosts are lost before either, nothing tells that record from a forgery: force then warns, in a dry run too, and names the settings that differ.

**Cost.** One swap for each workload after a change of the secret, and after each record that 0.6.0 writes.

**Tests.** `Swap.IsWantedForARecordWhoseProofHasEndedWithItsSecret` and `NotaryClient.ANotaryRenewsTheProofOfAHaltedRecord`. The warning has none. The tester's script is `tests/fixed_bugs/bug_13603_force_after_a_new_secret_brings_back_old_settings.py`.
