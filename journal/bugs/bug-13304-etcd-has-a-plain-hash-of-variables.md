# Bug 13304: etcd had a plain hash of a workload's variables

**Fixed.** A model tester found it in 0.6.0.

Whoever could read etcd, or its backup, could test guesses of a password from `--env` or a short `--file` against the note that `apply` goes by.

The note is now a signature by the cluster's secret, of that hash and the workload's id. A salt alone, even with a slow hash, would only have made guessing slower. To keep the hash in the guest would not serve one that is down, or was linked earlier.

The price is a step in changing the secret. `apply` signs each note that matches anew, and must run while both secrets are accepted. Otherwise files and variables count as changed. It replaces the plain notes of 0.6.0 in the same way, and so does any upgrade.

`Fleet.ANoteInEtcdTakesTheSecretToTest` and `test_apply_knows_what_a_server_has_and_withdraws_the_rest` show it.
