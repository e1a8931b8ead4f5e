# Bug 13607: primaries of 0.6.0 let two workloads take one address

**Found by** a model tester.

**How it showed.** Two `set --address` of this release ran at once against hosts of 0.6.0. Both succeeded, and clients heard either workload by turns.

**Cause.** The claim was left to the primary's swap, and that of 0.6.0 takes none. The ARP probe did not tell them apart.

**Fix.** The command claims first, under a lease that it renews. Such a claim counts though no record has it, and is made to last once one does.

**Cost.** A killed `set --address` keeps the new address from others for 5 s. If it is killed, or cut off from etcd for longer, while a primary of 0.6.0 goes on, a rival that starts before that swap is still not stopped.

**Tests.** `NotaryClient.AReservationCountsUntilItEndsAndLastsOnceTheRecordHasIt`. The tester's script is `tests/fixed_bugs/bug_13607_old_primaries_let_two_workloads_take_one_address.py`.
