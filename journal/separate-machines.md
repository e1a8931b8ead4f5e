# Version 0.3.2 on separate machines

The [black-box check](../tests/blackbox/README.md)'s clients and judge ran once against c3e5a48, on ten virtual machines with an MTU of 1,500:
four hosts, three etcd members, two gateways and the clients. Eight workloads went through 20 faults in six minutes. Each power cut dropped
unsynced writes. A model ran the check without reading the code.

The judge's verdict was `FAILED`, on one rule, [because the record lacked some of the faults](#the-failed-rule). The run was not repeated.
None of 548,237 replies was lost, repeated or wrong, no connection to a sound gateway closed, and all 160 calls of `ccr verify` succeeded.

| Fault | Longest wait, s | Allowed, s |
|---|---|---|
| A host is cut off: both ways, outwards, inwards | 0.53, 0.55, 0.65 | 1 |
| A host is frozen, loses power, is destroyed | 0.52, 0.46, 0.53 | 1 |
| Two hosts are cut from each other | 0.54 | 1 |
| etcd is frozen for 15 s; a host's clock jumps 20 s ahead | Under 0.02 | 1 |
| A gateway loses power, and its connections close | 0.67 | 1 |
| The cluster is split in two for 7 s | 3.21 | 15 |
| All but the clients lose power for 4 s | 9.72 | 20 |
| Every host loses power for 4 s | 9.12 | 15 |
| The hosts lose power 0.4, 1 and 3 s apart, and the last is off for 2 to 4 s | 10.40, 10.07, 12.03 | 17, 17, 20 |
| The hosts fall silent in turn, and then lose power | 10.86 | 20 |
| Power goes during slow syncs, and again during the recovery | 13.40 | 25 |
| A host's disk does 20 operations a second | 1.06 | 15 |
| A host's link shrinks to 2 Mbit/s | 8.61, with silences of 2.02 at most | 15 |

## The failed rule

"The standby goes first" rejected 36 of the 59 restores from a witness. The other 23 had no recorded standby. The rule accepts a restore
if the record marks the standby as lost or cut off. The script that times faults on separate machines is older than the rule, and marks
only the five faults that take out one host. So the judge took every other standby to be well.

Each of the 36 was set beside the timetable and the hosts' logs.

| Restores | The recorded standby |
|---|---|
| 33 | Had lost power since it was last filled. Its host's log shows the restart. |
| 3 | Was on the primary's side of the split, cut from the witness and from two of the three etcd members |

[The promises](../docs/promises.md#what-a-fault-costs) allow both. With the timetable's power cuts and split added to the same record as
marks, the unchanged judge accepts all 59, and its other rules on status still hold. The script needs those marks before its next run.

This run does not test the rule's hard case, a standby that is well but slow to take over. The scenarios on one machine do.
