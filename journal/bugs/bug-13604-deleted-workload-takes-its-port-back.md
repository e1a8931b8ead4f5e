# Bug 13604: a deleted workload held the port of a live one after a restore of etcd

**Found by** a model tester.

**How it showed.** etcd listed the deleted workload again, and a gateway that started then gave it its old port for good.

**Cause.** Whoever opened a port first kept it.

**Fix.** A workload that misses its primary yields a port to one that does not, and whose sealed record has it.

**Cost.** The live one's clients are not served for about 4 s. The deleted one stays in etcd until `ccr delete`.

**Tests.** `PortsTest.AWorkloadWithoutAPrimaryYieldsItsPortToOneWhoseSealedRecordHasIt`. The tester's script is `tests/fixed_bugs/bug_13604_deleted_workload_takes_its_port_back.py`.
