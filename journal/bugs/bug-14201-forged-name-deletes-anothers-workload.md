# Bug 14201: a forged record could get another workload deleted

**Found by** reading, while bug 10310 was fixed.

**How it showed.** Only by reading: on 0.6.0 the test's `delete` never ended. Somebody who has only etcd writes a record with a new name and a running workload's id. `ccr delete` of that name, or the next `ccr apply --prune`, would then sign a tombstone for that id.

**Cause.** A deletion goes by the id, and nothing compared the name with the one that hosts know.

**Fix.** A command fails if a record lacks a proof, and its notaries or any host know its id under another name. It names the key to delete.

**Cost.** `ccr recover` refuses for every workload while such a key is there.

**Tests.** `test_a_forged_record_with_anothers_id_gets_nothing_deleted`.
