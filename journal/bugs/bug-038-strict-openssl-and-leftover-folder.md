# Bug 38: a strict `openssl.cnf` broke every link, and a folder outlives `delete`

- **Found by:** earlier checks, once each. A model developer reproduced both.
- **Cause:** OpenSSL applies the machine's highest version and security level to every context, and links allow one version and one cipher.
- **Fix:** links set both themselves.
- **Test:** `test_secrets.py::test_links_ignore_the_machines_rules_for_tls`.
- **Cost:** none.
- **The folder:** a witness's host that is down during `delete`, and returns after etcd was wiped, keeps its folder. It must: its disk and etcd are then just as they
  would be had nobody deleted anything, and the folder were a workload's last copy. What was wrong is that no command removed it. `ccr status` now lists it as lost, and
  a second `delete` finds it on its host and removes it. That came with the fixes for lost records, and `test_a_folder_whose_tombstone_is_lost_is_named_and_goes_at_a_second_delete`
  holds it. The script that waited for the folder to go by itself asked for a deletion without evidence, and is gone.
