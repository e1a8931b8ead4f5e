# On separate machines

## Faults, on version 0.3.2

The [black-box check](../tests/blackbox/README.md)'s clients and judge ran twice against d693fd8, on ten virtual machines with an MTU of 1,500:
four hosts, three etcd members, two gateways and the clients. Eight workloads went through 20 faults in six minutes. Each power cut dropped
unsynced writes. A different model made each run, and neither read ccr's source.

The first run `FAILED` on one rule, [because its record lacked some of the faults](#the-failed-rule). The second
[recorded them](#the-added-marks) and passed, with the same faults, times, limits and judge. The runs had 548,237 and 552,932 replies, and none
was lost, repeated or wrong. No connection to a sound gateway closed, and all 160 calls of `ccr verify` in each run succeeded.

| Fault | First run's longest wait, s | Second run's, s | Allowed, s |
|---|---|---|---|
| A host is cut off: both ways, outwards, inwards | 0.53, 0.55, 0.65 | 0.53, 0.54, 0.64 | 1 |
| A host is frozen, loses power, is destroyed | 0.52, 0.46, 0.53 | 0.53, 0.47, 0.55 | 1 |
| Two hosts are cut from each other | 0.54 | 0.53 | 1 |
| etcd is frozen for 15 s; a host's clock jumps 20 s ahead | Under 0.02 | Under 0.02 | 1 |
| A gateway loses power, and its connections close | 0.67 | 0.67 | 1 |
| The cluster is split in two for 7 s | 3.21 | 4.43 | 15 |
| All but the clients lose power for 4 s | 9.72 | 9.87 | 20 |
| Every host loses power for 4 s | 9.12 | 9.32 | 15 |
| The hosts lose power 0.4, 1 and 3 s apart, and the last is off for 2 to 4 s | 10.40, 10.07, 12.03 | 11.91, 10.03, 12.13 | 17, 17, 20 |
| The hosts fall silent in turn, and then lose power | 10.86 | 10.49 | 20 |
| Power goes during slow syncs, and again during the recovery | 13.40 | 13.18 | 25 |
| A host's disk does 20 operations a second | 1.06 | 1.15 | 15 |
| A host's link shrinks to 2 Mbit/s | 8.61, with silences of 2.02 at most | 8.76, with silences of 0.97 at most | 15 |

### The failed rule

In the first run, "the standby goes first" rejected 36 of the 59 restores from a witness. The other 23 had no recorded standby. The rule accepts
a restore if the record marks the standby as lost or cut off. The script that times faults on separate machines was older than the rule, and
marked only the five faults that take out one host. So the judge took every other standby to be well.

Each of the 36 was set beside the timetable and the hosts' logs.

| Restores | The recorded standby |
|---|---|
| 33 | Had lost power since it was last filled. Its host's log shows the restart. |
| 3 | Was on the primary's side of the split, cut from the witness and from two of the three etcd members |

[The promises](../docs/promises.md#what-a-fault-costs) allow both. With the timetable's power cuts and split added to the same record as
marks, the unchanged judge accepts all 59, and its other rules on status still hold.

### The added marks

Before the second run, the second model checked those marks against the timetable and the judge, and found them right. Each states a
fault that the timetable causes, or its end. Two rules read them:

| Rule | Effect of the marks |
|---|---|
| The standby goes first | Excuses a restore whose standby lost power or was cut off, as the rule intends |
| Protected is true | Stricter: status may not say `protected` during these power cuts either |

The script now derives the marks from the steps that cause the faults. It marks a fault's start 0.5 s late and its end 0.5 s early, so that a
mark claims no more than happened. In the second run, every added mark fell inside its fault's measured times. Two cuts stay unmarked, and so
excuse nothing: the one between two hosts, and the one that silences hosts in turn.

The second run also had 59 restores from a witness: 32 standbys had lost power, 3 were cut from the witness, and 24 restores had no recorded
standby.

Neither run tests the rule's hard case, a standby that is well but slow to take over. The scenarios on one machine do.

## The rack's speed, on version 0.4.0

[The earlier figures](earlier-fleet-figures.md#one-rack-early-in-040) have the comparison with 0.3.2, and the method. Steady waits did not improve. The median server's p99 in bursts
fell in all five pairs, by 15% to 57%.

Status puts nine tenths of a steady wait in the two stages that cross the network, and the bare round trips take most of that. One process of the standby
machine's tunnel used 0.8 to 1.0 of a core in every adaptive run on the picked machines, whether it carried 0.8 Gbit/s or 2. So that tunnel seems short of CPU for packets, not of
bandwidth. But fixed epochs, with a fifteenth of the entries, did not shorten the bare trips in their one run, in which the standby's machine had a core stolen.

The first pair ran on the machines as they came, and one of them had more time stolen than it used. Its workload and the one whose witness it held were the worst:
87 ms steady and 389 in bursts on 0.3.2, and 770 and 795 on 0.4.0. The median servers had 27 and 129, against 31 and 83. Two trials on that set, made about when
machines were being added, had every server over 100 ms. All other runs used machines that were picked for little stolen time.

Each row changes one policy. The figures are p99s in ms, one for each run.

| Change | Steady: median server | Worst | Bursts: median server | Worst |
|---|---|---|---|---|
| None | 32, 28, 27, 28, 31 | 137, 197, 34, 97, 38 | 250, 108, 92, 106, 66 | 287, 278, 137, 260, 143 |
| Epochs a third of the quickest hold apart, up to 4 ms in place of 1 | 34, 26, 25, 22 | 91, 61, 69, 49 | 79, 78, 168, 90 | 154, 186, 205, 116 |
| Half of it, up to 4 ms | 26 | 61 | 106 | 188 |
| All of it, up to 2.5 ms | 28 | 121 | 72 | 307 |
| Always compress | 219, 29 | 238, 44 | 291, 75 | 410, 168 |
| Never poll | 32 | 94 | 109 | 278 |
| The standby takes no delay for a full link | 29 | 307 | 136 | 258 |

No policy was changed, since runs of one build differ as much as the builds do.

- **Wider spacing is the best lead.** Its worst server won three of four pairs, both steady and in bursts. But it cut epochs by only 5% to 21%, and it would
  also lengthen the tick behind a slow disk on one machine, which was not measured.
- **Uncompressed entries did no harm that shows.** One run of the five sent them throughout its steady phase, at 2.05 Gbit/s. It had the lowest p50, and `ccr host` on the
  standby used 1.9 cores in place of 2.3 to 2.6. The others mostly compressed, and all did in bursts. That run's tunnel was at a whole core, so it had little room left.
- **Polling costs each primary's machine a core, and gained nothing that shows.** It saves tens of microseconds of a wait of 10 ms. Where the hypervisor is short of cores
  it may well do harm, as the first pair suggests.
- **Twelve epochs in flight** were not varied.
- **A slow tunnel can pass for a full link.** In the first run that always compressed, all twenty guests waited 220 to 250 ms in one steady second, at 0.8 Gbit/s. The wait was in the guest's stage,
  and status said that the link to the standby was full, while the bare trips' p99 stayed at 25 ms. The likely cause is that `CapacityEstimate` takes the rate of a
  delayed moment for the link's. Ignoring delay did not help bursts, and gives up what protects a link that is really full.

[A later entry](noisy-links.md) confirms that cause and mends it. Wider spacing did not hold up there.
