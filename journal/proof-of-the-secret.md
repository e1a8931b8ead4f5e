# Proof of the secret

**The problem.** Whoever finds a half-signed swap finishes it. So whoever could write to etcd could have any record sealed (bug 10310): with more ports, other destinations, or an old witness as its only replica, which is a rollback.

A record's value in etcd now ends with a MAC of its bytes. The questions were who checks it, and what becomes of a record that has none. 0.6.0 writes none, and must run beside this release. And a proof ends when its secret is retired.

| Option | Verdict |
|---|---|
| A field of the record, which notaries check | 0.6.0 drops a field that it does not know, so one record would come in two unequal forms. A MAC over a record that was parsed and written again also breaks with each new field |
| Each notary remembers for each workload that it demands proofs | **Our first plan, and it does not work.** A record names its own sealers. A forger names one host that has never heard of the workload, which signs, and whoever collects that signature tells the real notaries of the seal |
| Each host demands them once all hosts are new | It could learn that only from etcd, where the forger lists an old host |
| **Nobody asks for the first signature on a record without a proof** | Chosen |

Every process that collects signatures has the secret, and its link proves that. So it can check the proof itself. If there is none, it asks the notaries what they hold, which signs nothing. If one holds that record, somebody with the secret has asked for it, and the swap is finished as before. That covers 0.6.0, whose authors collect their own signatures, and records from before a change of the secret. It needs no new message, no version check, and no state that could be lost or forged.

If none holds it, and a quorum of the last record's notaries has answered, it cannot have been sealed, and that last record is written over it. To its author, that is an etcd which lost a swap. We wait 500 ms first, so that a live author of 0.6.0 is seldom overtaken. Safety does not depend on that time.

A record of a later generation is never replaced. It may be a real forced recovery whose notaries are all away, and then etcd is all that stops the old history (N7). So it stays unsealed, and the workload stops, which a writer to etcd can always bring about.

Three other paths took a record from etcd on trust: a notary's upkeep signed a later generation, force took its settings from the newest record that anybody had, and its fence passed over records that one with a much higher version seemed to outdate. Each now ignores a record that has no proof and that no host holds.

**A wrong guess.** We thought that a sealed record needed no proof, since its notaries hold it. But force is for the day when they are gone (bug 13603). So a record without one gets a new one, by the primary's swap. Writing the same record again from any copy would save that swap, but would leave the others with a stale revision, and a host with a retired secret would undo it at each poll. Only a workload with no running primary is renewed that way, by a notary that a quorum has just answered.

**Costs.** An HMAC for each record read or written. One more round trip to finish a swap of 0.6.0, and 500 ms if its author died before it reached any notary.

**What is left.** A host or command of 0.6.0 still finishes any swap, so the hole closes when the last of those has gone. Listings of hosts, drains and the notes of files have no proof. Whoever forges those can move copies, and misstate racks and disks.
