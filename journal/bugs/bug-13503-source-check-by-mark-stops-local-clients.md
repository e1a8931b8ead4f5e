# Bug 13503: a check of sources by mark stopped clients on the primary's machine

- **Found by:** a model tester.
- **Seen:** under firewalld's IPv6 rule such a client hung when the primary came to its host.
- **Cause:** its packets have the address itself as their source. The reverse lookup has the same mark, and found that local.
- **Fix:** the routing rule applies only to what arrives on the client device.
- **Cost:** none. A machine keeps the wider rule of 0.6.0, and so this bug, until it restarts or that rule is deleted.
- **Test:** `SharedHost.ItsCheckOfSourcesByMarkStopsNoLocalClient`.
