# Bug 10302: after a restore of etcd, a port led to its former workload

**Found by** a model tester.

**How it showed.** A port had passed from one workload to another. For the seconds until hosts put the records back, the gateway gave it to the first, whose guest then confirmed the second's writes.

**Cause.** `Ports` followed any record in etcd, whatever its rank.

**Fix.** Ports follow etcd only while it is ahead of the last sealed record, and the primary refuses a port that its own record lacks. See [Whose port it is](../whose-port-it-is.md).

**Cost.** Five bytes in each open.

**Tests.** `PortsTest.PortsFollowTheSealedRecordWhenEtcdIsBehindOrGoesBack`. The tester's script is `tests/fixed_bugs/bug_10302_restored_etcd_leads_clients_to_another_workload.py`.
