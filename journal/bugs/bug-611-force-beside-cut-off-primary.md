# Bug 611: force started a primary beside one that still served

A tester's script cut the primary, its replicas and a gateway off from etcd and the operator. Force took a dropped witness, and two primaries answered until the cut healed.

The command took a host for stopped once etcd no longer listed it, but a primary with all its replicas needs neither etcd nor notaries. Force now [fences](../one-plan-and-a-fence.md#the-fence) first, or refuses.

`test_force_starts_no_primary_beside_one_that_is_cut_off` and `NotarisedRecovery.ForceNeedsACopyInSyncToStopOrToBeGone` show it.
