# The simulator, and the bugs that it found

## The problem

The protocol's hard cases need two or three faults within milliseconds of each other. A run on real processes
takes seconds for each fault and does not replay. So `ccr-sim` drives the shipped state machines in simulated
time; [its README](../tests/sim/README.md) says what a seed does.

Three choices mattered.

- **The observer reads disks and memory, not the protocol's counters.** After each release and each swap, every
  recorded replica must durably hold all that was released. So a bug shows when the danger arises, with no need
  for the crash that would expose it. Releasing before the acknowledgement fails the first seed.
- **Each callback of the toy guest is a new node in a tree.** Running the same input again makes a sibling, so a
  rollback cannot hide behind an identical replay.
- **A run draws from 2 to 8 kinds of fault**, not from all of them, so rare pairs meet often in some runs.

## Bugs

None of the first 14 lost a reply. They were false reports, long pauses, lost service and unbounded queues.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | `protected` for a moment after etcd had dropped a replica | A replica whose process was known to be gone kept its lease. And one whose removal had timed out, but applied, counted again once it answered. | A gone replica has no lease. One that an unsettled swap would drop protects nothing. |
| 2 | `protected` with the standby on the primary's own host | A restore may land on the standby's host, and only the witness's host was compared. | Both must be elsewhere. |
| 3 | One fault paused clients for 1,213 ms | A primary that could send but not hear kept its replicas trusting it for a second. | It gives up after 500 ms. |
| 4 | No service in a one-way partition, with a healthy primary deposed | A standby that could not hear etcd won a swap and never learned of it. A deaf primary likewise dropped its only useful replica. | A swap that rests on silence follows a fresh read of etcd. |
| 5 | No service after the fix of 4 | A primary cut off from etcd invited a takeover only while it had a swap unsettled, and now it never made one. | It does so when any request has failed for a second. |
| 6 | A witness with a stalled disk deposed the primary, then could not be read | It asked for a restore without looking at its own writes. | It asks only when they are all durable. |
| 7 | A primary dropped a good standby and kept a witness that had just stalled | The witness still answered heartbeats. | The replica that stays must also be storing entries. |
| 8 | A new replica queued entries without limit while etcd was down | The primary frees its log so that a resync can finish, and went on doing so after it had. | It stops once the new replica has caught up. |
| 9 | Both replicas queued without limit after etcd lost its data | The primary freed what they had acknowledged, though it released nothing, so its guest never slowed. | It keeps what is unreleased, as they do. |
| 10 | A filled replica queued up to two seconds of entries, with no fault | It stopped applying them when its fill ended, and nothing was being released yet. | It applies them at once until the primary begins to wait for it. |
| 11 | The standby queued without limit during a witness's resync, with etcd failing | The log was freed for a resync that no release was waiting for. | It is freed only while no replica on another host is well. |
| 12 | A witness whose disk had just filled deposed the primary, then failed | It had written nothing since, so the fix of 6 saw no trouble. One seed in 600,000. | It writes its term again, and waits for that, before it asks. |
| 13 | After etcd lost its data twice, a gateway refused the recovered record | It had taken up an earlier recovered record, of which no copy ever heard. For a while the simulator hid this by losing etcd once a run. | A gateway takes up no record that lacks a primary. |
| 14 | No service, with the primary cut from the gateway and the standby from etcd | Every restore landed on the primary's host again. | A restore avoids the host of the last one, if that is the primary that failed. |

## Checks that were too weak

`tests/mutations/run` plants one bug at a time. Two survived at first, and the simulator changed for each.

- **No wait for the old lease.** The observer only compared the times of real replies, and an old primary seldom
  has one to send. Now it also compares the times at which each primary would send one.
- **No floor in etcd.** A gateway nearly always exposed a rolled-back disk first. A new fault takes the gateways
  down with the hosts.

Two checks were wrong the other way. Three seeds whose load far exceeded their link were still draining it after
40 s, so for such seeds the limit for coming back runs from the last reply. And a standby that is filled from a
rolled-back disk now counts as rolled back itself.

A [review](test-review.md) then found that some allowances were wider than their reasons.

## Which faults lose data

A released reply is lost only if **every copy that the record names is destroyed before another is recorded**.
The observer knows at each moment whether one survives, and if so the workload must come back.

| Copy | Destroyed by |
|---|---|
| Primary | its host's process ending, or its power failing; a guest that stops halfway through an epoch or spoils its image |
| Standby | its host's process ending, or its power failing; running out of memory |
| Witness | a wiped or damaged disk, or one rolled back past a release; never a crash, a power loss, or a full or stalled disk |

| The record names | Data is lost with |
|---|---|
| all three (`protected`) | the primary, the standby and the witness's disk |
| primary and witness: after a failover, or with the standby dropped | the primary and the witness's disk |
| primary, standby and a [bridge](power-loss.md): with the witness dropped | both, and the disk of the bridge or of the lapsed witness |
| primary and standby: with the bridge failed too | both, so one power loss of the two is enough |
| the primary alone: a takeover with no witness recorded; output is held | the primary |

Even then a deposed primary or a dropped replica may be left, and `ccr recover --force` goes on from it. Loss is
silent in one case only: the last copy is a rolled-back disk, no gateway that saw a later reply is in reach, and
the floor in etcd, which is raised every 3 s, is no later than the disk.

## The long run

Seeds 0 to 999,999, in batches of 100,000 with `--jobs 16`, cover 2,480 simulated hours. The longest pause of a single fault was 811 ms.

| Seeds | Ending |
|---|---|
| 18,333 | had no fault or only a narrow link, and no failover |
| 163,960 | had one fault, and paused under a second |
| 90,427 | lost power host by host, and came back unaided with nothing lost |
| 678,224 | had many faults, and were protected again |
| 3,165 | needed `ccr recover`, which lost nothing |
| 29,152 | needed `ccr recover --force` |
| 12,956 | lost every copy, and served nothing more |
| 3,783 | served a rolled-back disk that nothing in reach could expose |
| 0 | failed |

The run before it failed seed 961021, which is bug 28 below. A run before there were bridges failed one seed too, with no reply lost. Its only gateway
lost etcd, and the primary froze, just before the first standby was recorded. So the gateway knew of no copy that could name the new primary, and served nobody
until the faults ended. That limit remains: a gateway needs etcd, or one living copy of the last record that it saw.

## A spare that had just been recorded

A new witness read the record while it was being filled, was recorded, and froze. On waking it counted the freeze as its primary's silence, took the old read as proof that
no record named it, and gave way to a resync. Its primary had died meanwhile, so it was the last copy. The read must now be from 150 ms into the silence.

## A review of bridges, spares and objections

The code was read for sequences that the seeds seldom make. Then the simulator was made to force bridges and to restart hosts among its lasting faults, and was
run for a while with a far larger share of them. Bugs 16 and 19 to 21 came from reading, 27 from a test of `ccr verify`, and the rest from seeds.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 15 | A witness discarded itself as it was recorded | It took the heartbeats of a stuck primary for silence. A slow swap could also land after a short silence. | Any word from a primary counts, and a filled recruit waits 3 s. |
| 16 | A bridge began past its witness's end, so a power cut would have lost replies | The new witness failed while its swap was unanswered, and the full log made way for a resync. | The log keeps what a proposed recruit lacks. |
| 17 | A primary that had been paused dropped its bridge, and replied from memory alone | A stall between an event and its tick was not forgiven. | It is. |
| 18 | Every recorded copy was on one host | A witness on the primary's own host ended the bridge that it had inherited. | Only a replica on another host does. |
| 19 | The only disk with the last replies discarded itself | It had never read its record, and believed a restored etcd. | A spare waits for objections too, and stays while two recorded copies share a host. |
| 20 | A handback waited for ever | The new primary had lost etcd, so it could release nothing, but said that it was well. | It says that it is not. |
| 21 | The same | A standby without etcd had missed a term, and answered that it heard a primary. | Only a witness must know the term. |
| 22 | A gateway without etcd never found the restored primary | It did not ask the lapsed witness. | It does. |
| 23 | A gateway without etcd stayed with a deposed primary | That primary did not know, and answered keepalives. | After a second with no release, it asks the replicas. |
| 24 | A primary built on a restored record | Its last swap had applied unanswered, and its old replicas vouched for the old record. | Proposed replicas must answer too, and it waits for objections before it settles such a swap. |
| 25 | `ccr recover` was met by an objection | A copy had heard of a later record from a peer, and did not report it. | It does. |
| 26 | Restores went to a host without etcd again and again | Only a host that had won was avoided. | The last one is, whatever came of it. |
| 27 | A new witness took 5.5 s, not 0.05 s | The search began before the drop was recorded, and asked the host whose witness was stuck. | A failing replica's host is shunned at once. |
| 28 | A forced recovery never ended | It chose a bridge whose disk had been rolled back, which only the handback found out. | The handback halts the workload, and the next `--force` passes over that bridge. |

All but 25 and 26 have a scenario of their own. With the larger share of bridges, two more kinds of seed ended without service, and both remain. Neither loses a reply.

- With no witness recorded, a standby takes over on its own judgement. If it reaches etcd but no other host, and the lapsed witness is out of reach too, it holds
  output where the old primary could have served.
- A primary that no gateway reaches is replaced only if a gateway reaches one of its replicas.

## After the changes for full links

Those changes shift every seed's timing, and two seeds then failed.

**Seed 85771 lost replies.** A primary lost power and its bridge was rolled back, while the standby was deaf. A primary was restored from the short history, and
waited for the gateways as it must. But it reconciled the standby meanwhile, which dropped the last entries: it held them, and had not heard that they were released.
A gateway then halted the workload, too late. A restored primary now sends its standby no entries until the gateways have had their say. The standby then takes over, with nothing lost.

**Seed 39359 lost service**, in the first of the two ways above. Three lasting cuts left the standby with etcd and a gateway but no other host, and silenced the witness. The primary
needed a new replica before it could drop either, and the standby won that race at 750 ms. A standby whose witness does not answer now asks up to four hosts for a report first, and
takes over only if one gives it. Placing an empty copy would have proved more, but that copy would stand in the way of the real placement.

On version 0.2.0's protocol, seeds 0 to 999,999 then all passed: 2,481 simulated hours, in which the longest pause of one fault was 799 ms.
