# Claims follow the record

**The problem.** A key under `ports/` or `addresses/` was written before a swap and erased after it, in transactions of its own, and was always believed. 0.6.0 let ports and addresses change, so the keys and the records could part: by a killed command, by two at once, or by a restore of etcd. Model testers found five such bugs (10304, 10305, 10311 to 10313), and in two of them two workloads got one address.

| Option | Verdict |
|---|---|
| Mend each command's order of steps | There is always a moment between two transactions, and a restore needs none |
| No claims: compare all records, and write only if `changed` has not moved | `apply` creates sixteen at a time, and each would read all records again whenever any primary swapped. Reading 400 takes a third of a second |
| Every swap writes its claims | It adds up to 16 keys to a failover's swap, and such swaps no longer share a request. And a failover must never lose to a claim |
| Erase the old claims in the swap's transaction | That swap may never be sealed, and then the sealed record has ports without claims |
| **Write claims with the swap that needs them, and let the sealed record decide whether one counts** | Chosen |

A claim is now only a lock between two commands. Whoever meets another's asks for the owner's sealed record. If a quorum says that this is the latest, and it lacks the claim, the key is erased on condition that neither has changed. A deleted or set-aside owner's claim is void too. One whose owner etcd has lost still counts.

That leaves claims that are missing. A record that is put back brings its own, but a host of 0.6.0 puts back none, and after a restore nobody may have put it back yet. So a command that takes a port or address also compares with every record in etcd, and every later one that a notary holds. It does so once, in the survey that `create` already made.

**A wrong guess.** We first kept the early claim for `set --address`, whose swap is the primary's and comes seconds later. But such a claim is void by the new rule, so it protects nothing. The primary's swap now takes it. If another workload has got there first, the change gives up at once.

**A second one.** The swap of a primary that runs 0.6.0 takes no claim, and we trusted its ARP probe to tell two commands apart. It did not (bug 13607). So the early claim is back, under a lease: it counts while its command lives, and cannot be left behind. Refusing `set --address` on such a primary would have been simpler, but would break the command during an upgrade.
