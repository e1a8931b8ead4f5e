# Racks as failure domains

## The problem

A rack was treated as if it could not fail. Every copy and all five notaries of a workload were in it. So three dead hosts could stop a workload beside a current standby
([bug 1805](bugs/bug-1805-few-hosts-stop-protected-workloads.md)), and a lost rack took its workloads with it, beside an empty one.

## Notaries

One pure function, `choose_seats`, picks five hosts from a ranked list, and `crowding_of` orders lists. `create`, the replacement of a dead notary, the move to a better list and the simulator all use them.
A primary swaps only for a list that is strictly less crowded, so no two moves undo each other. It dials nobody until the listing alone shows such a list, and so a cluster of one rack pays nothing at rest.

| Option | Against |
|---|---|
| Put a rack's third host last among the candidates (the prototype) | It ignores the seats that are held, so a replacement may be a rack's third. Running workloads never move. |
| With two racks, three and two in either | Three in the other rack let that rack's loss stop this one's workloads. So only the workload's own rack may hold a quorum. |
| Always prefer hosts that run no primary | In a fleet those are the twenty standby hosts. Each would sign for sixty workloads, and is the busiest machine of its rack. |
| **Two in a rack; with too few racks, hosts that run no primary first** | Chosen. |

## `--survive rack`

The rule is that a disk outside the rack has each reply. The choice is what happens while that disk is late or lost. Only the last was built, and its fallback is the first.

| Option | One host's death | The rack's loss | Between racks |
|---|---|---|---|
| A home witness and one outside, and replies wait for that | Replies wait for a whole fill, which is half a minute at 16 GiB | Back unaided, after a fill | One stream |
| The same, with a stopgap log on some host outside | A pause | During a lag it needs `ccr recover`, since no witness in sync is left. No host but the primary's and the standby's can keep a log | One |
| The standby outside too | A pause | A pause | Two, but a rack no longer uses its own standby host and link |
| **Both witnesses outside, in two racks** | A pause, with no fill for a primary's death | Back unaided, with no fill | Two |

It needed little that is new. For such a workload the hosts of a rack count as one disk, so W6 already keeps the witnesses in two racks, and logs beside the primary while one lags. W7 adds that the last witness outside is never set aside, as R12 says of the last witness.
Nothing in a restore changed.

With room in only one other rack, the workload first said `protected`, with a remark. But `protected` promises that no one host's death holds replies for a fill, so it is now `unprotected`, and asks for room every 10 s.
Commands that wait for protection take that as the end, as they do for a missing third disk, and the primary may still return to its rack.

Two witnesses in one other rack would also spare the wait for a fill. But that rack's loss would leave no disk with the image, so the second goes home instead.

**Racks come from the list of hosts, and not from the record.** A member that carried its rack would have made the rule a pure function of the record. But 0.5.0 drops fields that it does not know, so two versions would sign different records under one number, and `set` would have to rewrite every member.
A rack that is not known counts as the primary's, so a gap costs time. A host that is carried into the primary's rack with its disk is believed to be outside until it is listed again, which takes seconds.

**The setting is a format.** The spec's `rack` becomes an object, which 0.5.0 cannot read anywhere, and etcd's value gets format 3. Values sort by their format first, so a swap that changes it compares against the stored one's.
`set` refuses while any copy or notary is on such a host, since three old notaries would never seal that swap. It moves a witness out first, or replies would wait for the fill.

## Cold paths

On some networks the first packet to a peer that has been silent for half a minute is late by seconds. So every path of a failover was listed, and each turned out to carry beats already:
the standby's to the five notaries (250 ms), to the far witness (200 ms) and to its member of etcd (2.5 s), and each gateway's to the standby (200 ms). A new notary is seated only once it has answered the primary.
What is cold is a repair's first dial, and a call that is repeated at another member of etcd, which an election or that member's death would need.

## The standby after a power cut

On three racks of separate machines, every restored primary put its new standby in another rack, and moved it back 7 to 15 s later. It had dropped the old standby, whose process was gone, and so shunned that host for 10 s.
Now a standby that this primary has never heard from counts nothing against its host. The price is one vain dial if that host is really dead, and still listed. A host that was silent is also forgiven once it is listed with a new boot.

## Status

`survives` is computed from the record and the list of hosts alone, by taking away each host and each rack in turn. Room is counted by killing the fullest host again and again, and packing its copies into the rest.

## What it costs

`bench/survive-rack`, with one matcher at 25,000 requests a second, no distance between racks, and three runs of each in turn on a busy machine:

| `--survive` | Median, ms | p99, ms | To witnesses on other hosts, MB |
|---|---|---|---|
| `host` | 0.51, 0.60, 1.01 | 5.1, 15.5, 15.2 | 43, 42, 41 |
| `rack` | 1.18, 0.75, 0.63 | 12.5, 7.0, 6.3 | 80, 83, 84 |

So the bytes double, and any other cost is lost in the noise. A reply also waits for the longer round trip to the two racks, which has not been measured, since this kernel cannot delay packets.
A lost rack cost its clients 3.5 s where two other racks had the witnesses, and 5.8 to 6.6 s where one had to be filled, with 64 MiB guests in network namespaces.

## The standby host's death

A standby that froze in a burst cost seven matchers 400 ms on one crowded machine, where the target is 100. They stepped aside after the 100 ms that a replica gets while its primary is short of cores, and the burst's backlog took the rest.
That excuse assumes one machine, so a standby over 0.5 ms away no longer has it. The simulator's pause is then under 80 ms. It has not run on separate machines.
