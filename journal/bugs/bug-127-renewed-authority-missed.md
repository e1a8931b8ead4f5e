# Bug 127: daemons missed a renewed `--etcd-ca`

- **Found by:** a model tester of faults in the field.
- **Cause:** a session kept the authorities that it first read.
- **Fix:** they are read again when their file changes.
- **Test:** `EtcdAuthorities.AreParsedOnceAndFollowTheirFile`.
- **Cost:** two `stat` calls for each connection.
