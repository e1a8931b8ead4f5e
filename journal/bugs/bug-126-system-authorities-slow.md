# Bug 126: with the system's authorities, eight workloads failed over in 2 s

- **Found by:** a model tester of faults in the field.
- **Cause:** each new connection parsed them, and few connections were kept.
- **Fix:** a process parses them once, and keeps up to 16 idle sessions.
- **Test:** `EtcdAuthorities.AreParsedOnceAndFollowTheirFile`.
- **Cost:** the parsed bundle stays in memory.
