# Bug 38: a strict `openssl.cnf` broke every link, and a folder outlives `delete`

- **Found by:** earlier checks, once each. A model developer reproduced both.
- **Cause:** OpenSSL applies the machine's highest version and security level to every context, and links allow one version and one cipher.
- **Fix:** links set both themselves.
- **Test:** `test_secrets.py::test_links_ignore_the_machines_rules_for_tls`.
- **Cost:** none.
- **Still open:** a witness's host that is down during `delete`, and returns after etcd was wiped, keeps its folder. It cannot tell that from the last copy of a live
  workload, and no command removes it.
