# Bug 13202: a masqueraded container on the primary's machine cannot connect (open)

- **Found by:** a model tester. New connections time out while the primary is there, and every check passes.
- **Cause:** by reading, the socket's packets are turned around by the filter, but the owner's own segments go straight to the host's address. Netfilter undoes the masquerade, and they leave by the client device.
- **Proposed, and not tried:** send those to a local peer the way that the socket's go.
- **Test:** its script in `tests/open_bugs`.
