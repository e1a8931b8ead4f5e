# Bug 10404: a forced take-over called a workload halted that served on

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** Its rack was cut off from the cluster, but not from its clients.
- **Cause:** A sealed swap passed for a halt, though a primary with two witnesses needs no notary. The archiver made the same claim, and exited.
- **Fix:** Both say halted only once the primary's host has the halt, or no such copy. Otherwise `create` warns, and the archiver goes on.
- **Cost:** Up to 3 s more for a take-over whose old primary is silent.
- **Test:** The script. It needs racks, so the gate has none.
