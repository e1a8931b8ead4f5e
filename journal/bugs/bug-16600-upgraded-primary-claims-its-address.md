# Bug 16600: a primary could claim its address after its heir had begun

- **Found by:** `ccr-sim --address`, whose seeds 914 and 1945 failed "promise 3". That had been taken for a fault of the checker.
- **How it showed:** an upgrade's swap was sealed while etcd was in trouble. The heir learned of that first, and released. The old primary still had a lease, and its status was not `holding`.
- **Cause:** the old primary gets its lease from the old replicas, and the heirs outwait only what they have answered themselves. So until it or a replica read the new record, it could release its last epochs, and answer ARP. Gateways refuse such a primary, but an address has nothing that does.
- **Reach:** it was not shown on real hosts. The heir is on the same machine, and waits for the old primary's filter. It takes a failover of the heir before the old primary has read the record. The output would have been the heir's own bytes, but the claims would have drawn clients' packets away.
- **Fix:** from its proposal until that is settled, a primary with an address releases nothing, and its filter has no lease. Its guest is frozen anyway.
- **Cost:** while that swap is undecided, the address answers no ARP, and sends no datagram that still waits.
- **Test:** `Dismissing.OneThatHasProposedItsHeirsClaimsNothingMore`, and the mutation `claim-the-address-from-an-heir`.
