# Bug 9: a renamed host was primary and witness at once

- **Found by:** earlier checks.
- **Cause:** a host was known by its name.
- **Fix:** it is known by its data folder ([host-identity.md](../host-identity.md)).
- **Test:** `test_a_renamed_host_is_not_a_second_host`.
- **Cost:** a moved copy waits 1.5 s before it takes part.
