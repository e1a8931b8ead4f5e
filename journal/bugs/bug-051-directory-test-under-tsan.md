# Bug 51: `directory_test` failed under ThreadSanitizer

- **Found by:** CI.
- **Cause:** curl parsed the system's whole bundle of authorities for each connection. [ci.md](../ci.md) has the measurements.
- **Fix:** authorities are read from the folder, one at a time.
- **Test:** `TlsChecksBothEnds` in `directory_test`.
- **Cost:** none.
