# Bug 734: a hardened `openssl.cnf` broke links, or aborted ccr

- **Found by:** a model tester's script. `VerifyMode = Peer` and Suite B broke every link, and `fips=yes` ended each process.
- **Cause:** Links inherited the verify mode and Suite B's flags. Keys, programs' hashes and backups used OpenSSL's default library, and `sha256_hex` ignored a failure.
- **Fix:** Those two settings are reset, and what ccr's formats fix comes from a library of ccr's own. TLS to etcd and S3 still follows the machine's file, which is why ccr does not just skip it.
- **Tests:** `test_links_and_backups_ignore_openssls_settings`.
