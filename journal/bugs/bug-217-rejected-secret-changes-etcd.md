# Bug 217: `drain GATEWAY`, `upgrade` and `resize` changed etcd with a secret that the hosts reject

- **Found by:** a model tester of the operator's tools.
- **Cause:** `drain` turned to the gateway before it checked the secret. The other two barred an upgrade that they had never sent ([bug 213](bug-213-failed-upgrade-bars-another.md)).
- **Fix:** `drain` checks first. The others need the primary's answer before they change anything. Every other write of a command already followed a check or a host's answer.
- **Test:** `HostsWord.ARejectedSecretChangesNeitherAGatewayNorARecord` fails without the fix.
- **Cost:** draining a gateway waits for silent hosts, as draining a host does.
