# A review of loosened tests, and of the fault handler

## The problem

A fault test that fails is a reason to fix the system. A test that is itself wrong is replaced by one as strict,
and someone else checks that. This is that check, over the history of `tests/system`, `tests/sim` and
`tests/mutations`. All figures are from a busy machine.

## The changes

| Change | Was the test wrong? | Now |
|---|---|---|
| The 200 MiB bound under garbage covered only two nodes | No: it hid the witness's growth, below | Every node again |
| Coming back ran from the last reply | For overloaded links. But any seed got up to 80 s | 40 s; from the last reply only if overloaded |
| First protection got 40 s, not 10 s | Likewise | 10 s unless overloaded |
| The operator waits for service after `ccr recover` | Yes, as the command waits. But that added 40 s | One limit of 40 s covers both |
| Any swap whose maker could not hear the answer excused a loss of service | Yes, for a real race. But it also excused bug 4 of the [simulator](simulator.md) | Only if the maker could still hear etcd, or had within 50 ms |
| etcd lost its data only once a run | No: it hid bug 13 | Any number of times |
| An outage of etcd may read `unprotected` | Yes: no failover could happen | It must be the only reason, and the record must not change |
| A garbage payload, and the wait for `protected` after a disk fault, were dropped | No | Both are back |
| The matcher keeps 32 MiB of history | The fix was to the guest, and the test stayed | As it was |
| `ccr-load --reconnect` counts unanswered resends | Yes: it left live gateways | As it was |
| Resent backlogs arrive in ten batches, not in one | It follows the design, which mixes batches | As it was |

The mutations `take-over-while-deaf` and `drop-a-replica-while-deaf` both survived 20,000 seeds under the wide
excuse. Under the narrow one they failed seeds 4,528 and 3,145.

## The changes since 7bc92bc

This second check also covers `tests/bench`, `tests/witness`, `tests/gateway`, `tests/host` and `bench/harness`. No limit, load or assertion of a system
test that 7bc92bc had was changed.

| Change | Verdict | Now |
|---|---|---|
| One full or stalled disk anywhere excused replies that no disk held, for the rest of a run | Wider than R12 | Only the releasing primary's own disk does |
| A recovery after a restore of etcd got three tries, not one | Right for a forced one, whose source may stop within an epoch. But it also let force cover for a safe one that failed. | A safe one gets one try |
| A rolled-back bridge tainted its witness | Right, but only if it lacks a released epoch | Narrowed to that |
| Service under lasting faults was not required of a bridge and its lapsed witness | A gap, which hid hangs of the handback | Required |
| Power cuts waited for a first replica without requiring one, and a seed that could not restore etcd ended unchecked | Gaps | Both are required |
| A handback clears the set of removed replicas | Right: it records a removed witness on purpose, and what that witness holds is still checked | As it is |
| A disk that has room again no longer restarts its host; a bridge's copies count as recorded; a fault excuses one term, not any number | Stricter | As they are |
| Seeds are drawn from 110, not 100 | The older kinds keep their limits, and get 9% fewer seeds | As it is |
| A witness that ends just before the others need not stay recorded | Only the scenario's name changed | As it is |
| Two mutations' texts | They follow the code | As they are |
| `bench/link` fits its log limit to the machine's memory | More merges, so no easier | As it is |
| `bench/link`'s new check of a neighbour went from the whole run's p99 to that of 9 in 10 slices, from 0.7 s after the loss | The first counted the wait for the lost replica, so it was wrong. The second is weaker than a p99, and passes a resync that ends within 0.7 s unmeasured. | Open. It prints the worst slice too. |
| The tick's model got 2 s to settle, not 1 s, and twice the waiting | Not a fault test. It follows a deliberate change of the controller. | As it is |

The check changed the simulator's model in one place itself: a machine's lag no longer delays its messages to itself, which cross no network.

## The witness's memory

With `--log-limit=16MiB`, a witness's private memory rose to 228 MiB in a minute, and was still rising. Each merge
starts new threads, and took its sorted changes, up to 12 MiB, from malloc. Eight of malloc's arenas each
held 15 to 18 MiB. The changes now have a mapping of their own. The same minute then moves between 79 and 163 MiB
after its first seconds, with no trend.

## The fault handler

`tests/guest/single_step_test.cpp` gives the CPU random registers through `resume_from_signal`, and single-steps
20,000 random instructions that the decoder accepts. Memory, flags, and the x87, SSE, AVX and AVX-512 state all
agreed.

Reading found two faults. Neither could corrupt data, and neither could be run on the hardware at hand.

- Linux writes `FP_XSTATE_MAGIC1` on a CPU without XSAVE too, so there the first write fault would have ended the
  guest with `SIGILL`. The handler now asks `uc_flags`.
- `iretq` would fail under a shadow stack. The handler then returns through the kernel.

## Checks of that review's own changes

| Change | Was the test wrong? |
|---|---|
| A simulated machine's lag no longer delays what it sends to itself | Yes. Lag stands for its link, which a bridge's or witness's messages on the same host never cross. |
| Two matcher tests expect a resend before a Logout, and a later close | Yes. They now follow the standard's text, and assert more. |
| The black-box check accepts `recover --force` after a power cut with a restored etcd | Yes. The manual's table says that plain `recover` refuses when a recorded copy is gone. The check still allows no loss. |
| `bench/link` passed a neighbour that it had no slice to judge by | It now says so, and gives no verdict. |
| The black-box check lets a gateway be reset after status has warned of that cut | Yes. Promise 6 holds only while `protected`. The new form holds the other gateway to 1 s, and fails on version 0.1.0. |
| `ADeposedPrimaryHandsItsBridgeBackWithoutARestart` starts a third host until the standby has taken over | Yes. It needed a takeover by a standby that reached no host, which R4 now forbids. That standby could release nothing, and under the old faults service returns with either host. The new form keeps every assertion and limit, and adds that the bridge is still recorded. With the handback removed it fails 8 of 10 seeds, where the old form under the old rule failed 7. With the bridge discarded, both fail all 10. |

A last reading covered the simulator's changes since fc56159. No limit or count of seeds changed, and only the lag above is looser. Lag therefore no longer slows a bridge beside its
primary. The new draws (a forced bridge, a restart among the lasting faults) make each older lasting fault about 11% rarer, and old seed numbers replay other runs.
The simulated search for another host answers within 40 ms, where the real one may wait 300 ms for each of four, so the simulator does not see that delay.

## Pulses, from ca63e6e to 0249277

The simulator is as strict as before on what it covered. It does not cover most of the new patience.

| Change | Verdict |
|---|---|
| Pulses travel beside the links, and may be lost, repeated or overtaken | They obey cuts, pauses and lag. No limit, observer check or count of seeds changed. |
| `draw_shape` drops all pulses in a quarter of the seeds | Both cases meet the same limits. Old seed numbers replay other runs. |
| `Machine::queue` stops a machine's links and delays its pulses | Only `queue_test.cpp` sets it, so it loosens no seed. No seed mixes it with other faults either. |

Seeds 0 to 19,999 passed, and the longest pause of one fault was 665 ms. All 33 mutations still matched and were caught, the last at
seed 14,402. Four new ones are caught too:

| Mutation | Seed |
|---|---|
| `renew-the-lease-by-an-echo` | 1 |
| `trust-a-stuck-primarys-pulse` | 203 |
| `be-patient-with-no-queue` | 365 |
| `ask-for-a-reprieve-with-no-queue` | 4,134 |

`tests/mutations/run` runs seeds only, so six more bugs were planted for `scenario_test`. It failed when no pulse was sent, when
status ignored a reprieve, and when every echo excused silence. It passed all 551 cases with `excuse_itself`, `look_for_queue` or
`is_behind_queue` switched off.

The seeds time one fault from a calm start, with one workload. These scripts start from `protected` after a disturbance, and show what
the seeds miss. Each figure is the longest pause of 10 seeds, in ms.

| Before | Fault | ca63e6e | 0249277 |
|---|---|---|---|
| The primary's lag is up to 40 ms, and stays | No gateway reaches the primary | 1,075 | No service in 20 s |
| Each replica freezes for 100 ms | The same | 1,090 | 2,890 |
| The standby freezes for 100 ms | Nothing reaches the primary | 876 | 1,057 |
| Another workload's heartbeats reach the primary's host late | The same | 748 | 3,082 |
| They reach the standby's host late | The primary's packets to the standby are lost | 508 | 1,165 |
| The witness lags by up to 150 ms for 600 ms | The witness dies | 510 | 1,597 |
| The standby freezes for 100 ms | The primary's TCP is cut, and pulses pass | Not run | 3,806 |
| Nothing | The same, and pulses to it take 30 ms | Not run | No service in 20 s |

## Full links and io_uring, from 0249277 to abc5cbe

| Change | Verdict |
|---|---|
| `test_witness_disk_fails[stall]` also requires the reason for the drop | Stricter: the witness's heartbeats must outlast its frozen disk. |
| The power-loss and full-disk tests run with a simulated asynchronous writer, and without one | As strict. The run without is the old test. `SkippedSync` runs only with it, and both ways sync through the same wrapped call. |
| The stalled-disk test runs both ways, and stores three epochs first | Its assertions are as strict. It no longer stalls a store's very first write, which starts the thread. |
| `OnlyALateEchoExcusesSilenceAndOnlyOnce` takes an echo of 60 ms, not 40 | The rule changed, and the test is stricter against patience: 40 ms must now excuse nothing, where 2 ms had to. No unit test holds that such an echo still marks the link full. |
| `test_a_host_outlives_a_limit_on_tasks` shares its helper | The same steps and assertions. |

Three bugs planted in `LogWriter` were caught: a short write taken for whole (power loss), `ENOSPC` taken for success (full disk), and a loop
that waits for its write (stalled disk). The simulated writer does its own `fdatasync`, so these tests say nothing about the real ring's
`RWF_DSYNC`. The two system tests were judged by reading.

Two mutations no longer matched, and were moved to the new text: `skip-the-gateways-fence` (seed 685) and `be-patient-with-no-queue` (365).
Seeds catch 36 of the 37, the last at 14,402. None of 100,000 catches `ask-for-a-reprieve-with-no-queue` any more, as seed 4,134 did.
The runner can now leave a mutation to the `Queue` and `Patience` scenarios:

| Mutation | Caught by |
|---|---|
| `never-excuse-a-swamped-replica` (`excuse_itself`) | `ADeepOneIsKnownByTheNeighboursHeartbeats` |
| `ignore-a-neighbours-queue` (`ReplicaSet::look_for_queue`) | The same |
| `never-be-behind-a-queue` (`is_behind_queue`) | `ResetsNoClient` |
| `ask-for-a-reprieve-with-no-queue` | `AStandbyFreezesAndThePrimaryLosesItsLinks` |

The author of the rules checked the last of these moves: the mutation is unchanged, and CI still fails if nothing catches it.

A sweep of 1,008 scripts tried 14 faults after `protected`, each after a freeze, a queue or a lag of one host. It and one more script
found two pauses of over a second in abc5cbe:

| Before | Fault | Pause, ms |
|---|---|---|
| One gateway dies, and the primary is jammed for 1 s | The other gateway is cut from the primary | 6,160 to 6,300, in 10 of 10 seeds |
| The primary or the standby has a queue or lags | The primary's TCP is cut, and pulses pass | 1,005 to 1,047, in 15 of 72 scripts |

## The black-box check's demand at 2 Mbit/s

**The relaxed demand at 2 and 3 Mbit/s is withdrawn.** Since 51ffdd5 gateways take turns, and every connection must again hear a reply
within 5 s. This section records why it was once accepted.

f3318f9 changed "replies keep coming" in `short-shared-2mbit-*`: a reply to a request that is ahead of a connection's own now ends its silence
too. A model that did not write it checked it against the promises, old records and packet captures.

| Question | Verdict |
|---|---|
| Did the old demand ask for more than the promises? | Yes. Promise 4 and the requirement for a link at a tenth of the need give no bound for a connection, and neither did the manual of 0.2.0. In 4 of 12 captured runs a connection was silent for 5.0 to 7.1 s, though requests ran in the order of their arrival. |
| Is the new one as strict about lost, repeated or wrong replies, failovers, replicas and the 15 s for any reply? | Yes. None of them changed. |
| About progress? | Yes. A workload that answers nobody for 5 s fails, and so does a connection whose replies are held back while later ones flow. Most records of 0249277 and ca63e6e still fail. |
| About the order of arrival? | Yes within one gateway, and for the four workloads whose primary has a wide link. **No** between the gateways of the other two: a primary that favoured one gateway's input for over 5 s failed before, and passes now. The forgery `gateway_passed_over` holds back output, so it does not cover that. |

The change stays, because the old demand could not tell that fault from a lost segment, and failed correct runs. The captures show that de0b2c7 does not have the fault
([the record](independent-check.md#tcp-held-one-gateways-requests-back)). Against a later one, `short-shared-4mbit-150ms`, `-10mbit-1s`, `-3mbit-300ms-out` and `short-alone-primary`
keep the demand on each connection. No such fault was planted to prove that they catch it. Closing the gap needs arrival times in the record.

The manual's sentence on order was added with the fixes, so the verdict does not rest on it. The same reviewer then gave `short-shared-3mbit-300ms-in` the new
demand, in f4d1324.

### The same demand at 3 Mbit/s inward

Another model checked f4d1324. It stays, with the same gap. No limit, timing, workload or seed changed, nor any other scenario's demand.

- **The old demand asked for more than is promised.** Promise 4, the requirement for a link at a tenth of the need and the manual bound no connection's
  silence. In the two captured failures, no workload stood still for over 1.1 s.
- **The new one is as strict about promise 4 and that requirement.** Both records fail the old demand and pass the new one. Both fail again when
  one workload's replies are held for 5.1 s.
- **It is weaker on the manual's order of arrival**, between the gateways of the two workloads whose primary is behind the link. Both records need that
  excuse: counting only requests sent no later leaves silences of 5.2 and 5.3 s. That de0b2c7 keeps the order rests on the captures, whose tracing was read
  but not run again. The five older failures that now pass have no capture, so their cause is unknown.

## Slow links, from 12b758f to 93b311c

A model that did not write these changes read them. It did not run the black-box check or the fuzzer.

| Change | Verdict |
|---|---|
| `tests/blackbox` | Stricter, and identical to 4ff9c30. The four forgeries that went tested only the withdrawn excuse. The gap between gateways is closed. |
| `AReprieveLastsOnlyWhileHeartbeatsAreTooLateForTheLease` expects the reprieve at the third late heartbeat, not the first | The old expectation was wrong: it let a `protected` primary earn 2 s. The new form is stricter against patience, and still requires the reprieve and its end. |
| Two tests in `requests_test.cpp` share the fixture `TwoRacks` | The same steps and assertions. |
| 4297d2b closes the fuzzer's segment before it opens the store | The harness was wrong: opening waits for the lock that it still held. Inputs, readers and checks are the same, and a failed write still aborts. |

Eight new mutations are caught by new `Queue`, `Patience`, `SlowLink` and `SmallShare` scenarios. The 40 older ones still match and are caught, the last
at seed 14,402. The sweep of 1,008 scripts passes.

Other scripts ran with each new rule on and off. For the first row, the toy guest took its whole ring once an epoch. For the third, a host
was made to report `kSlowLink`.

| Script | Rule off | 93b311c |
|---|---|---|
| Fixed epochs of 25, 100 and 200 ms. The witness stalls for 110 ms, and 10,000 requests come. | 101, 185 and 264 ms | 263, 913 and 1,716 ms, while `protected` |
| The standby's link is slow for 60 s, and a switchover is asked for | Accepted | Refused |
| A standby is to move, and its recruit reports a slow link | No such report | Neither recorded nor dropped in 120 s |
| Both replicas freeze for 700 ms of each second, and a resync takes up to 2 s | 2 resyncs | 3 to 79 |
| The gateways are cut, and 680 ms later the primary's other workloads reach the witness late | Under 1 s | 1,015 to 1,025 ms |
| The witness is cut from the primary, and other heartbeats from its host begin to come late | 482 to 501 ms | 1,682 to 1,784 ms |
| A `protected` primary freezes, and its last heartbeat is over 300 ms late | Not run | 3,095 to 3,204 ms |

## Small shares, the ramp and switchovers behind a full link: 487917a

A model that did not write the change read it, and ran the scripts above again. The sweep passes.

| Script | 93b311c | 487917a |
|---|---|---|
| Fixed epochs of 25, 100 and 200 ms, and a witness that stalls | 263, 913 and 1,716 ms | 101, 185 and 264 ms |
| A standby is to move to a host with a slow link | Never | Moves |
| Both replicas freeze again and again, and a resync takes up to 2 s | 3 to 79 resyncs | 3 or 4 |
| The same for 120 s, and a resync takes up to 60 s | Not run | 7 to 16: each is dismissed once the last dismissal is 10 s old |
| The gateways are cut, and the primary's other workloads reach the witness late | 1,015 to 1,025 ms | Under 1 s |
| A switchover behind a link that takes an entry in 12 ms, or in 30 ms | Refused | Moves in 4 of 4 runs, or in 0 of 4 with 15 requests each |

The last two rows of the table before this one are unchanged.

A switchover is given up after 500 ms, even while its backlog is still crossing the link. So `test_a_switchover_goes_ahead_behind_a_slow_link` failed with
25,000 requests a second, and passed with 5,000. `ccr drain` printed `is protected` for workloads that were only in sync.

`test_a_guest_behind_a_slow_link_is_not_protected` passed on 0.3.0, because 0.5 MB/s jams a link. Two cases at 2.5 MB/s were added, and 0.3.0 fails both.
`SmallShare.OfAWideLinkIsNotSlow` held only because no simulated replica reported its share. It now checks both that and the report.

## Shares on a link that drops packets

These were read, not run, by a checker who made none of them.

| Commit | Verdict |
|---|---|
| 49c7e4d | Two demands were reversed with the manual, and the new ones are as strict. But a host that is lost on a share of 2 MB/s is no longer `protected`, so only the limit of 15 s holds there, not that of 1 s. No scenario has shares of 4 to 5 MB/s. |
| 45f7f94 | **Weaker, and withdrawn.** With a 5 ms queue and no `--uplink`, it excused `unprotected` whenever replies lagged, for any cause and for any time, and let `throttled` blame the standby. The product's author had passed it. The checks of 36e81b9 and 3c9b906 ran with it. |
| 025ccdf | It deleted the unit test of the momentary share along with that rule. `Arrears` has unit tests, but only the black-box check covers its use in `SharedLink`. |

With the demand restored, `enough-share-measured-primary` failed 4 of 5 runs that drew the 5 ms queue.

## Takeovers and stalling replicas: 7015509

A model that did not write the change read it. No older test became weaker: they changed only by renames and added demands. The five new mutations are caught.

`Patience.AReplicaThatKeepsStallingIsReplaced` failed with `names(old)`, and now asks `has_replica(old)`. The test was wrong: R12 keeps a dropped witness named until its successor is recorded, as
in 2 of the 10 seeds. The new demand has the same deadline, and 0.3.1 does not meet it. In all 10 seeds the name is gone once the workload is protected again, which the test could also ask.

No test covered these cases. Each was run in the simulator, on 3 to 6 seeds.

| Script | 57cdff4 | 7015509 |
|---|---|---|
| Of three hosts, one replica runs 20 ms in each 220 ms, and the other dies | A pause of 0.6 s | No reply in 30 s |
| One replica stalls like that, and the primary is cut from etcd | No failover | One or two |
| The primary dies as its standby runs out of memory | 1.7 to 1.9 s | 5.6 to 5.9 s |
| A standby inherits a bridge, and the only gateway restarts after 7 s | Served within 40 ms | A restore, and 3.1 to 5.5 s |
| A standby runs 1 ms after each stall of 68 ms | Kept | Kept |

`SocketTest.BytesThatGoInPiecesArriveWholeAndInOrder` checks the bytes, and not the size of a packet. The tests of `CapacityEstimate` have no delay that wanders on a link that is not full.

## From 3858574 to 019e6a2

A model that made none of these changes read every older test that they touch. Two lost a little, which is back. The rest are as strict, or changed only by renames, `--yes` and added demands.

| Test | Was the old one wrong? | The new one |
|---|---|---|
| `test_the_disk_of_the_bridge_fails` | Yes: it demanded replies on memory alone | Demands a witness on the standby's disk, within the same second |
| `ABridgeOnAStalledDisk…` | Yes, likewise | Keeps the second, and adds a power cut |
| The observer's R12 | Yes: it excused any primary whose disk had ever failed | Has no excuse, and checks each swap too |
| `could_serve` | Too lenient: it asked for service only if both hosts had a disk | Asks in every state that the old one did, since the exemption needs a copy with no disk. The exemption was added after 5 of 60,000 seeds failed, so it narrows the new demand. That state takes four faults, and the manual states it. |
| `lose_disks` | No. Adding it redraws the faults of each seed | Hides nothing: without it, seeds 0 to 3,999 pass on 04b494d too |
| Mutation `lean-on-a-standby-with-no-disk` | Its line is gone | `drop-the-last-disk` plants the old behaviour, and seed 18 catches it |
| `Damage`, with a bad `record` | Yes: it refused a whole copy for a file that etcd can replace | The copy must be whole and the record absent. A missing `record` is no longer exempt. |
| `fix_test`, `.1` | No: FIX 4.4 allows 0 or 3 decimals. The matcher now takes more [on purpose](conformance.md). | Pins the value, and refuses three more forms |
| `test_checker`'s sample | Yes, for the new check: its clock was seconds off | Each older forgery must still give its own message |
| `EtcdQuota` | No: the call was split in two | Asks the same of the one that copies use. Nothing says what a plain `lookup` does under the alarm. |
| `Compress.RefusesTooMuch…` | No: the buffer became scratch | Drops only the demand that it stays empty |
| `Delta.RandomChanges…`, `Patch`, `Streams` | No: new interfaces, and a third effort | 500 rounds for each effort, as before. `Streams` compressed in only half of its rounds, and now runs each both ways. |
| `InputStopsAtTheWindow…` | Yes, now that one client cannot fill the window | It had no client send more than the window, and hung if its 24 clients rested before they filled it. Now 300 fill it with 16 KiB each, and one sends 24 MiB again. |
| `test_a_delete_removes_the_bridge` | No: each bridge has a mirror now | Exact counts, as before |

The checker changed two tests itself, which someone else should read. The black-box `every-disk-full` demanded `unprotected` and replies within a second, which is replies on memory alone. It now demands `holding`, no
reply, and replies within 5 s of there being room. `test_verify_replaces_a_replica_that_differs…` only gave its first lines to a helper.

## From 019e6a2 to 27cefff

A model that made none of these changes read them.

| Change | Was the old one wrong? | The new one |
|---|---|---|
| Black-box `every-disk-full` | Yes: it demanded replies on memory alone | As strict. It demands `holding` twice, no reply for 3 s between, service within 5 s of room, and still no failover. |
| `TheStandbysDiskStandsInForAFullOne` waits 1 s | Yes: the first reply now comes from the mirror, before there is a witness | As strict. The limit on the pause covers that second too. |
| `test_a_delete_removes_the_bridge` | It counted no mirrors | As strict: exactly 4 folders, and then 2 |
| Mutation `release-with-no-replica` | Yes: another guard hid it | A real bug again, which seed 104 catches by R2 |
| `test_the_comparison_runs` | No: the table grew | Stricter. The first 12 rows are as before, and it adds four and a ratio. |
| `TicksLessOftenWhileReplicasAreFar` | No: the rule changed on purpose, to three epochs in a hold | Stricter: it pins the ratio, the cap and the return, in the same times. It is no fault test. |
| A failed `ccr create` keeps a workload that has served | | Right, but it left a race. A withdrawal is in one primary's memory, so a successor, a restarted guest or a first witness could serve before the removal. The removal now needs the revision that was judged. A create whose record etcd has lost is still undone. |
| A primary that differs ends `protected` | | Right where the replicas agree, and the tests cover both of the operator's choices. **Open:** the dispute is in that primary's memory. If all three copies differ and the standby takes over, it is `protected` with a witness that differs, until the next `ccr verify`. |

`protocol_test` twice printed nothing in 60 s. It took 57 ms a run over 200 shuffled runs on two cores, and never hung. On a shared machine it was held back while others took timings of up to 75 s:
one run so held took 12 s, with 0.07 s of CPU. That fits, but the two runs left no record.

Three tests changed with [forced recovery](forced-recovery.md), and someone else should read them. `test_a_spare_outlasts_a_recorded_witness_that_is_damaged` demanded that the damaged copy go, though it may hold later
replies. It must now stay, be named, and go with the workload. `test_force_takes_what_is_left_of_a_bridge` demanded the loss of ten replies that the mirror now saves. It removes the mirror first, and demands the same.
`test_recover_after_etcd_is_lost_too` demanded the primary's bridge, though the mirror may go further. It takes either, and still allows no loss.

## From 27cefff to a035ac7

A model that made none of these changes read them, and the three tests above. One had lost a little, which is back.

| Change | Verdict |
|---|---|
| The observer's R4 lets an upgrade's copy take over unrecorded | As strict. It must have been filled for an upgrade, come with a new spec, and hold every released epoch. The new replicas are checked as before. Only the scripted `Upgrade` scenarios reach it: the random faults draw no upgrade, and `host::upgrade` is imitated. |
| `Patience::expect_short_pause` stops requests until all are answered | As strict. The old wait for that moment timed out before any fault. The fault finds the same state, with requests on again and the same limit. The two scenarios that failed pass on 100 seeds. |
| `SlowLink.EndsProtectionWhileItLasts` narrows by bytes | The same assertions and 30 ms an entry, and it passes on 100 seeds. With the slow-link rule removed, 7 of its 10 seeds fail, so it still tests that rule. |
| `InputStopsAtTheWindow…` | Stricter: the same bound, and one client sends six windows across the failover again. |
| `test_a_spare_outlasts_…` | The old demand was wrong. The new one adds that the copy is named and kept, and must still go in the end. |
| `test_force_takes_what_is_left_of_a_bridge` | As strict. `test_a_stale_bridge_shuts_out_neither…` covers the mirror that it removes. |
| `test_recover_after_etcd_is_lost_too` | It no longer pins which bridge is taken, which `Recovery.ForceTakesTheLongestBridge…` does. It still allows no loss. |
| `compress_test`, `delta_fuzz` | The same bytes, refusals and bound, on the view that `decompress` now returns. `Narrow` also demands that the vector code equals the portable. |
| `test_guests_built_by_fetch_content` | Stricter: still an exact list of archives, and the guests must be instrumented. |
| `Cadence.SpinsOnlyWithCoresToSpare` | **Weaker, and mended.** The rule changed on purpose, to five cores a server, but the test then passed with 4 to 8. It now pins 5, as it pinned 3. |
| `ACostlyBurstIsSampled…` adds other traffic | The rule changed on purpose: a lone client gets long turns, which a new test pins. The bound is the same. |
| `cut_power` waits for a host to stop before it cuts the disk | As strict: no demand or limit changed, and unsynced writes are still dropped. The old order let a host see a write fail, which no power cut does. It waits for one thread only, so a sync can still be under way. `tests/blackbox/lab.py` keeps the old order. |
| `Rack` runs 4 seeds, not 10 | Less cover in CI, for time. All 10 pass. |
| `Streams`, `test_fleet`, the matcher's and metronome's tests, the mutations | Added demands, or moved lines. |

The checker added the two lines in `Cadence`, and gave the black-box guest a query and callbacks for upgrades. Someone else should read them.

## From a035ac7 to 5a0936d

A model that made none of these changes read them. Two had lost something, which is back. One failure stays open.

| Change | Verdict |
|---|---|
| The black-box faults during commands, the guest's `where`, and the two lines in `Cadence` | Added demands only. The lines pin five cores a server. |
| Black-box `slow-uplink-4mbit-*` | The old demand was wrong: the manual already called a path under 5 Mbit/s thin. The new one demands that reason, no `protected`, and its return within the same 3 s once the link is wide. Both losses now also run at 16 Mbit/s, under the old demand. |
| The same at 8 Mbit/s, tried and dropped | **Open.** That demand was not wrong, and 2 of 4 new runs failed it, one on each side of the change to liveness. In the first, a surge left the path thin for about 3.5 s, against 3 s. No reply was lost. The manual now allows this, and nothing checks the return between 5 and 16 Mbit/s. |
| Black-box commands may exit with 3 | **Weaker, and mended.** It let a backup do so, and an upgrade that left the old program running. |
| The lab's unsynced marker, its wait for the recorder, and spare segments | The harness was wrong in each. Every file that holds a batch must still be kept. |
| `congestion_test` goes with its class | **Weaker, and mended.** With the primary's own packets ignored, 49 of 50 seeds passed. A new `LargeEntries` case fails all 50, and `count-no-packets` plants that bug. The other cases moved to `strain_test` and `Patience`, or tested signs that are gone. |
| `link_gauge_test` and `AfterALateEchoNoRateIsEnough…` | The [rule](liveness.md) changed on purpose, and the new cases pin it. Two old demands are gone: one late echo now costs 2 s of `protected`, and a neighbour's word is not withdrawn when the other replica answers. A pause of a whole virtual machine delays its kernel's stamps too, so it should count as a queue. That was not run. |
| `TheOldWitnessGoesOnWithoutAResync`, `Mirroring` | As strict. No resync can end, so only the old witness can bring service back. |
| `.ci/run` | Every check still runs. The two labels split all 698 cases, and each fuzzer has the first. clang-tidy 19 had none of the seven checks that are off. |
| `tests/mutations/run` | Its baseline of 2,000 seeds is among the 4,000 of `simulation`, and each catch must now pass without the bug. All are caught. |
| etcd without `fsync`, blocks of ports, `nice`, one cluster at a time, waits in place of sleeps | No assertion or limit changed. Those tests never cut etcd's power. |
| `ccr-load` | Still an open loop. It draws 16 requests at a time, times each from when it was due, and checks every answer. |

The checker also tried two changes of the product, with programs that were not kept.

- **The undo log.** A guest was single-stepped through 176,928 instructions of plain, declared and instrumented stores. After each, the host's undo gave the checkpoint. With a sheet named before it is filled, that failed, while `RollBack.IsRightWhereverTheGuestIsKilled` passed.
- **The cipher.** The tests of cipher and links pass on libipsec-mb's SSE, AVX and AVX2 code, and those of links pass with none.

Of 12,000 new seeds one failed, 7007506, on the [known limit](any-disk.md) of a primary that is cut from the only disk that works. The scenarios pass on 40 seeds.
The checker wrote the two mends, so someone else should read them.

## The last edits before 0.4.0

A model that wrote none of them read these, and ran nothing.

| Change | Verdict |
|---|---|
| Exit code 3 in the black-box check, and the slower `LargeEntries` case | Stricter |
| Hosts whose clocks differ, in the lab | Existing scenarios keep their commands, timing and seeds. |
| 60 s for a `create` that loses its primary | Fair, since it waits 30 s itself. But the edit doubled every limit in those scenarios. Only that command has the extra time now, and all four pass. |
| A queue of 16 ms, not 10, in the new test of scattered delay | It asserts something real, but the bound was fitted after the result. |

## Tests that demanded a bug's behaviour

A model that made none of these changes read them, and found each as strict as before.

| Test | Demanded | Now |
|---|---|---|
| `NextExpected.ReportsThatAreNoLongerHeldAreNamed`, `WithAResetItMustBeOne` | That a fill is lost | That it arrives |
| `FatalMessage.EndsTheSession` | A Logout for a long message | The same above 1 MiB |
| `Routing.AnOrderWhoseRouteFindsNoRoomIsRejected` | A pool for routes alone | The same refusal, from the shared pool |
| `FullHeap.ACommandThatFindsNoRoomChangesNothing` | That three commands which remove need memory | That they work without any |
| `Commands.AWrongSecretChangesNothingEvenIfNoHostAnswers` | A delete with no host to check its secret | A refusal |
| The simulator's restore of etcd | Only restores that somebody could notice | Snapshots too, with hosts away |

Another found two more as strict as before. `Bridging.ABridgeIsPartOfAForcedRecoveryAfterEtcdIsLost` and `test_recover_after_etcd_is_lost_too` needed plain `recover` to refuse, which was
[bug 36](bugs/bug-036-recover-refuses-whole-disks.md). They now remove the hosts' last records first, and keep every assertion.

## Tests that changed with the later fixes

Models that made none of these changes read them.

| Test | Change | Verdict |
|---|---|---|
| `Patience.ReplicasThatStallAlikeAreKept` | Holds only with no idle host, beside a new case | It demanded bug 46 |
| `Queue.TheWitnessRestoresIfThatStandbyDiesToo` | The standby dies after 450 ms, not 1 s | It demanded bug 43. The deadline is the same |
| `test_a_disk_that_returns_late_still_exposes_a_rollback` | Needs `recover` before the older history is served | Stricter |
| Two `Failover` cases with a frozen gateway | The other hosts return with wiped disks | The same assertions, but they no longer cover those hosts staying away. `LateHosts` does: there the witness waits |
| `test_an_interrupted_create_...` | Cuts a host, where it froze it and raced its registration | As strict |
| A witness's test of its log's size | Reads the log only while the store is closed | It was racy. Slightly weaker: growth in the first 20 terms goes unseen |
| The script of bug 38's folder | Replaced by a case in `test_custody.py` | It demanded a deletion without evidence. The new case wipes only tombstones |

The changes to the matcher's `Delivery`, `DailyReset` and `Orders` cases, and to `OpenEpochTest`, were found as strict. Those to `tests/compiler/torture.cpp` and the load client were found weaker, and have been mended.

One more model read these, and had written none of them.

| Test | Change | Verdict |
|---|---|---|
| `Fill.AWindowOpensInsideALongCallback` (100) | Now `...OpensAtTheEndOfThatEpoch`, with a callback that ends | It demanded a cause of bug 100. As strict for the new rule: the window must open, and only on a chunk that ends an epoch. The full ring forces the order |
| `Delivery.ATraderThatNeverAnswersDoesNotHoldMemoryForEver` (223) | Now `AFillWaitsForItsReceiptHoweverLateThatIs` | It demanded bug 223. As strict: it keeps the check that a fill is freed, now after the receipt |
| `Delivery.AResetAmidAConnection...`, `AResetByTheTraderKeeps...`, `NextExpected.WithAResetItMustBeOne` (208) | Expect a fill again after a reset, or give a receipt first | They relied on bug 208. As strict: the replies are still matched exactly |
| `Delivery.AFillComesAgainIfAGapFillMayHideItsReject` (206) | Expects a News, and numbers one higher | It demanded bug 206. As strict |
| `Outages.LoseNoFillAndRepeatNoOrder` (223) | Uses the shared `Engine` | The same seeds, steps and assertions. Stricter on ResendRequests, Rejects and Logouts, which now count out of sequence too. Its engine now logs on again if the matcher closes without a Logout; the old one did not look either |
| `HostsWord.AnUpgradeWhoseHostIsLostIsBarredBeforeItIsDenied` (213) | Loses its host just before the request | Stricter: the same bar, and a longer message. The old order demanded bug 213, and has its own case |
| `test_the_configuration_says_what_it_lacks` (229) | Its etcd is `https://` | As strict: the same error is demanded |
| `test_no_store_escapes` | Compares the copies before each rehash | Stricter: no command is dropped, and there are two more comparisons |
| `SessionTest.TheFillsOfAnEarlierRunAreNotThisOnes` | Now `OnlyAFillThatIsOldIsSkippedForPossResend` | Stricter. The load client does now pass over one kind of News, only after a reconnect, which bug 206's fix sends; a new case holds it to that |
| `bug_044_many_workloads_fail_over.py` | 60 workloads on four cores, not 100 on all | The same limit and verdict, but another trigger, harsher for each core. A fix must also be run at 100 workloads. It is an expected failure, and gates nothing |

## Tests that depended on luck

A model repeated the cluster tests on a busy machine, and changed these. Another found them as strict as before, or stricter.
It found the third too wide, since it excused a missing secret too. That was narrowed.

| Test | Change | Why |
|---|---|---|
| `test_heap_use_is_shown_also_after_a_switchover` | Other remarks may precede the heap's | A wait of over a second adds a remark above it. The test is of the heap; `test_switchover` limits the pause |
| `test_a_failure_leaves_the_old_program_untouched` | Waits for the upgrade's new witness, as well as the second that it slept | A command that took a second to start let the resize in first. `test_an_upgrade_that_cannot_begin...` shares the helper, unchanged in effect |
| `test_files_are_private_and_the_secret_goes_nowhere` | Passes over a file in a host's folder that is gone between listing and `stat` | Drafts of records are renamed in the background |
| `test_the_comparison_runs` | The ratio must lie within what rounding allows, not within 0.1 | Low rates on a slow disk round by more. At usual rates this is stricter |
| `test_hosts_with_new_names_and_addresses_vouch...` | Lists the notes at each look | They are made at the first write, so the one list could be empty for good |
| `test_a_dropped_standby_at_the_primarys_address...` | Waits for the last record itself, not its draft | It could pass with no record. Stricter |
| `ClientsTest.AClientThatReadsMayGoOverTheLimit` | Reads into a buffer made beforehand | It failed once under TSan: growing the buffer pauses the reader (70-110 ms measured), and 250 ms is a stall. The same size and end are demanded |

## Tests of the last fixes

A model that wrote none of them found the changes to `test_secrets`, `sample_test` and `test_configuration` as strict or stricter. It judged the tests of 246, 251, 260 and 267 weaker, and they were mended.
Each change below was read by a model that had not written it.

| Test | Change | Verdict |
|---|---|---|
| `Unconfirmed.AnAbsentTrader...` (246) | Its fills cross an upgrade again | Stricter |
| `test_long_callbacks_do_not_keep_a_workload_from_moving_back` (251) | Allows four gaps between callbacks after the record's last change, not 90 s | Stricter |
| `test_a_workload_does_not_move_back_amid_a_long_callback` (267) | The only host to move to returns after the callback has begun | Stricter: it always checks, and forbids any move back |
| `test_a_bridge_that_replaces_its_witness_leaves_no_note...` (260) | The standby's disk is full too, and an heir is demanded | Stricter: it always checks |
| Four tests of `test_keeping.py` that damage a log | Also wait for the log's seal | As strict |
| Five tests that copy a running witness's folder | Copy again if a file changed meanwhile | As strict |
| `test_redis_benchmark_runs_through_a_failover` | The benchmark runs again if it ends before the kill | As strict, and the count is still exact. A kill between two runs checks less, where it used to fail |
| `OpenBug.Number43...` | Now `Queue.NorDoesThePrimarysOwn`, which must pass | The same steps and limit |
| The black-box `forced-recovery-keeps` | Keeps the primary's host away, so that the recovery needs force | The old one demanded a folder that a lossless recovery may remove. The same final checks |

## Notaries, two witnesses and laggards

A model that wrote none of the redesign read every change to `tests` and `bench` since 0.4.0. The authors made the mends, and it read those too.

### Weaker without warrant, and mended

| Test | What was wrong |
|---|---|
| The observer's check of W4 | It compared a position that was never set, so it could not fail. Only scenarios had tested that a lone witness's replies are noted |
| A plain `recover` after a restore of etcd | It had three tries again, and force could cover for it |
| The observer's check of discarded recruits | Any loss of etcd excused every copy of that record for good. Now only the forgotten swap is excused |
| 4,000 seeds | A new kind took 27% of them from the old kinds. There are 5,500 |
| Records without notaries | They met no single fault and no power cut. They still meet no lasting faults with a demand for service |
| `ThatTimeOutlastsACrashOfTheGuest` | Its crash came 600 ms later. Half its seeds have the old timing again |
| `Scenario::restart_all`, and the black-box lab | Their power cuts spared hosts that are only notaries, or those hosts' unsynced writes |
| `test_power_fails_again_during_the_restore_...` | The restore could be over before the second cut. It is now slowed, and must not have ended |
| `test_replica_fails`, and three more | They judged the first `unprotected` report, or assumed that no disk falters for 125 ms. The first failed under load |
| Black-box `protected is true` | It overlooked a dead second witness |
| Black-box `awaited-standby`, `switchover-without-witness` | They relied on the wait of 4 s after an outage, and on a resync after each restart. The standby now stays cut from etcd, and the witness is wiped |
| `bench/fleet` | It printed the protected share, and did not check it |

The reviewer wrote the black-box mends, so someone else should read them.

### Weaker by the design's price

| Tests | What 0.4.0 did | Now |
|---|---|---|
| `Cluster::could_serve`, the soak's `hosts_are_split`, two each of `Failover` and `Patience`, two of `test_restores.py` | Served with three of five hosts gone or stalled | Waits. Each keeps its demand with a quorum left, and `test_waits.py` has the wait |
| `LateHosts`, `test_a_copied_folder_is_not_used` | Restored from one restarted witness | Waits for the other, and must then serve every reply |
| `Mirroring` | Needed no resync, and lost nothing in a power cut, with the witness away and the primary's disk gone | Needs a resync. A power cut before a second disk is filled loses replies. In return, the absent witness's disk is not needed |
| Bridges with a full lapsed witness | Copied it elsewhere | Wait for room |
| Black-box `upgrade-*`, and seeds without notaries | Paused under 1 s for a witness's loss | May add a resync |
| `Library` | `qsort_r` took no page faults | It is libc's own, by bug 290's fix |

### As strict or stricter

The rest. `Bridging` became `OneDisk` and `StoredBridge`, with the same faults and the same or shorter limits. `EtcdTrouble` runs with notaries and without, and must serve again.
The seeds allow `--force` only for a named cause, and no loss to one disk. The tests of bugs 8, 10, 168 and 237 bring the hosts back and count every reply.
Nine mutations that seeds caught, and most new ones, are left to scenarios, so the seeds have less power there. The soak does not cut a workload's three hosts off together, because its checker
allows `protected` 250 ms where the manual allows 1 s; the black-box `copies-are-cut-from-all` does.

The later edits are as strict: five scenarios that follow the stand-in from 30 s to 3 s, the backup of a halted workload, a callback that spins 50 ms longer than is demanded,
and the exact list of archives. The mutation `release-from-one-disk-without-a-note` shows that the mended check of W4 can fail in a seed.

## Quick lagging, the fence, flat lines and upgrades in place

Each part's changed tests were read by somebody who wrote none of that part.

| Test | Change | Verdict |
|---|---|---|
| The observer's check of promise 3 | It counts a release only if some gateway would take it | Weaker to the letter, and equal in what a client can see. The promise was reworded with it |
| `Queue` (two), `SlowLink.EndsProtectionWhileItLasts`, `Patience.AReplicaThatRunsHalfTheTimeIsKept` | The record may change, by a brief lag. The last has no spare host now | Looser by design: a queue looks like a cut for its first 10 ms, and a slow standby is meant to move |
| The judge's "replicas are kept" | It allowed a laggard for a whole phase | Weaker, so it was tightened again. That form has not been run |
| The guests' tests | They all asked for lines | Weaker for the table of pages, so they now run both ways |
| `limits_test`, `clients_test` of `tests/posix` | A failing `exit` left the list of crashes, and nothing checked a dropped client's reset | Weaker, and the first hid a loss of the program's memory. Both are back |
| `EtcdTrouble.AWitnessThatNeverReadItsRecord…`, without notaries | The power cut waits until the primary has stored its swap | Narrower. No reply rests on what it leaves out |
| `AnyDiskUnderLoad`, `could_seal`, the witness's and the resyncs' tests, `test_a_deleted_workload_does_not_get_its_port_back`, `test_programs_that_cannot_save_are_named` | More ballast, fewer excuses, both ways to read a copy, the deleted workload's own folder, a note of any length | As strict or stricter |
| The earlier mends of the black-box check | | As strict, but `awaited-standby` no longer has a standby that regains etcd just before its fate |
| The scenarios under ThreadSanitizer | One seed in place of ten | Harmless: they have one thread, and the other builds keep ten |
| `test_the_comparison_runs` | It compares with Debian's Redis | As strict, but Valkey's `WAIT` goes untested |
| `lateness_test`, `line_log_test`, `merge_cost_test` | A backlog no longer makes a standby slow, and its case went. 30 rollbacks with lines alone, not 40, and 30 mixed. `run` does not look at its last merge's result | Each a little weaker |

### The judge's laggards (46b2a21)

A model that had not written it read this change, and ran it. It was needed, since `ccr status` reads the record and the primary at different moments.
But it was weaker than its purpose: a host that the record listed as lagging and the primary did not was excused for a whole phase, so a primary that reported no lags at all would have passed.
The judge now times such a laggard itself, and allows it 500 ms like any other. The forgery `witness_lags_for_long_by_the_record_alone` shows that.

## The second disk's excuse, collapsing links, `set` and `fork`

Each part was read by a model that wrote none of it. No verdict here rests on a run.

| Test | Change | Verdict |
|---|---|---|
| `TwoWitnesses.ALastOneThatStalls…` | On three hosts the pause may be 550 ms, not 350, and must be 450. Four hosts keep 350 | The old one demanded bug 380. As strict |
| The observer's W6 | A failure excuses only releases within 3 s of it. A refused witness excuses them until any is placed | Stricter. But a disk that is mended and left unused for under 3 s passes it, so only the `Stopgaps` scenarios hold that |
| `Stopgaps.ASuccessorKnowsOfTheGap` | The restore may end before transfers stall | Stricter: the silence is now the new primary's own |
| Five of `LegacyRecord`, four of `EtcdTrouble`, one each of `StoredBridge` and `Recovery` | Without notaries they recover by force | They follow bug 168's fix. The observer checks nothing after force, so each simulated one now asserts that every released epoch is held. Nothing shows any longer that these cases need no force, because they do |
| `Recovery.ALiveStandbySpeaksFor…` | A live primary in place of its note | The standby's host still has no note, so it tests the same |
| `laggard-is-in-sync-by-an-old-etcd` | It runs without the stopgap log, and with it | The old one forbade a recovery that loses nothing. The first form keeps all its demands |
| The judge's laggards | `lagging` must equal `lags` | Stricter, and it replaces the timing above |
| `test_the_scrub_replaces_damaged_witnesses` | A damaged record is named in "lags", not in "dropped" | As strict: the witness must still be replaced |
| Mutations `trust-a-recruits-log` and `never-close-a-gap` | Removed, for four new ones | The second went with its code. The first's condition is still there, with no mutation |
| `Silence.OrOneThatLosesTime…`, `OneDisk.ASuccessorThatFindsNoHost…` | 3.1 s for a knock, not 1.1; 1 s more for a fill, which must be shown to have begun | Two readers: a little weaker on timing alone, and accepted. The second is strict again: its own disk must be the first that is filled, and in the record by the first reply |
| `StealTest`; `test_fleet` | Counts in place of the text of `/proc/stat`; a report's wording | A little weaker; about as strict |
| `MetronomeTest`, two cases | Their models wait twice as much, and one bound went from 600 to 1,000 µs | No fault test. It follows the tick's new aim, and the bound is now nearer the ideal |
| `tests/posix` | Dropped clients must be reset. `execl` is the refused call, in place of `fork` | Stricter; as strict |
| `test_only_one_site…`; `stored_files_test` | A refusal within one cluster has new words; entries are visited | As strict |
| `Moving` | The mock host reports its record | As strict: no assertion changed, and real hosts do so |
| `test_a_host_answers_a_knock…` | The answer may also say that the host loses time | The old one was wrong on a machine with stolen time. As strict on who answers. It no longer catches a host that always says so |
| `test_gateways_find_the_new_copies…` | It waits for the matcher's failover too | The old one raced. The cut still holds during the wait, and the assertion and final checks stay. The matcher now has that wait's whole limit |
| `Fleet.IsComparedWithWhatRuns`, and the tests of status, ranking, beats, repair turns, etcd's API and the notary's client | New features' behaviour, wording and interfaces | As strict |

The fixes for bugs 380, 382 and 168 were read too, and no loss was found in them. The simulated gateway has its own copy of 382's few lines, so only the black box runs the real ones.

## A host with few descriptors

`test_a_host_with_few_descriptors…` leaves a host two spare descriptors, and expects `create` to be refused by name. With 14 copies at once, it timed out instead in 12 runs of 40, and in 7 of 40 on an earlier build.
In the failures that were read, the host had just started, and had taken one of the two for itself and kept it. The test now repeats a round, eight times at most, if it timed out and fewer than two were left. In between it waits for the host's report. Without that wait, 6 of 56 runs lost a descriptor in four rounds running.
A host that is so short still gives a command no reason, and only logs one. A descriptor in reserve would mend that.

## After 0.5.0

Models that wrote none of these changes read each altered test. Most were as strict, given that a reply now needs two disks and force a quorum. These were not:

| Test | Verdict | Since |
|---|---|---|
| The simulator's gateway | It took a reset for a close, also of an innocent client | Mended |
| Seven tests of a last disk, in `test_power.py`, `test_any_disk.py`, the simulator and the black box | Nothing bounded the wait after a second disk returned | Some have a bound again. That has had no second reader |
| The simulator's `may_lead` | It excuses a primary that reaches one disk, though its standby reaches two | Open |
| Bug 460's script | Only unit tests replaced it | Open |
| `archive_soak` | It has four hosts for three, and its forced recovery may no longer use the smallest quorum | Open |

`Cork.LetsTheHostSleepUntilEightEpochsAreThere` failed in 8 runs of 60 on one core, as it does on 0.5.0. The first `arm` after a start reports readiness, and a quick start had made none. The test now makes one first, and passed 150 of 150. That has had no second reader either.

### Changes that nobody else had read

A model that wrote none of them read these later. No verdict here or in the next section rests on a run.

| Test | Change | Verdict |
|---|---|---|
| The judge's "the standby goes first" (6e575fbf) | It leaves out a report whose term is below an earlier report's | The old one was wrong: such a report cut short the time in which a fault excuses the standby. An excuse still needs a fault of the recorded standby |
| `observe.py` (b0da0d5a) | At most eight `ccr status` at once | No demand changed. While eight hang it takes no sample, so it can miss a false `protected` then. Replies are judged as before |
| `Silence`, two cases (51575177) | 150 ms for 140, under half the load | Weaker, and the commit gives no reason. The wider gap between requests explains only 2 ms of the threshold. Open |
| `Silence.AStandbyThatLags…` (51575177, 6bbed123) | 400 ms for 300, until the first release. In half of the seeds neither replica knows of the lag | It covers more, but is weaker: it no longer bounds the clients' wait, which the manual puts at about 0.3 s. The other seeds could have kept the old demand. Open |
| `SteppingAsideInARack.NorIsOneThatTwenty…` (a0692be9) | 100 ms for 85, with a standby that is now far | It follows the design, which gives a far replica 40 ms |
| `SlowStandbyWithNoSpare.ItStaysInSync` (59f3a372) | It may lag for the first 5 s, not 2 | Weaker by the design's price: 3 s more without protection. It must still stay in sync for the next 6 s |
| `test_a_standby_that_cannot_start_its_guest…` (fecc02e2) | etcd is killed, not frozen | The old one raced with its own premise, that the standby stays recorded. No assertion changed |
| The fuzzers (f69d93d8) | 12 s for 15 | Each is a fifth weaker, for three new targets. [Five parsers](faults-at-the-features.md#fuzzers) still have none |
| `DuplicateAcks` (b15481f4) | It became `Reminders` | Both cases keep their counts, but their pauses now have heartbeats. Without those, reminders go on for 2 s by design, and a third case bounds that |
| `Estate.TheSampleOfVersion1IsRefused` (384a3cdb) | That version had to be read | Harmless: 0.3.2 had no handover, and 0.4.0 writes version 2 |
| `test_fleet` (16f4b953) | "lost a notary" counts with "lost nothing" | As strict. The report split one group in two, and their sum must still be 2 |
| Bug 44's script (4ab550ce) | One core for four, fewer requests, and 3 s of watching for 8 | An expected failure guards nothing, and the old one no longer showed its bug. No test holds what it had come to pass: sixty takeovers on four cores |

## One protocol, force and shared disks: from d9bf4c60

A model that wrote none of them read each changed or deleted test.

### As strict, or following a fix

| Test | Change | Verdict |
|---|---|---|
| `Fork.AChildIsInTheSandbox…` | It awaits the spawner's end without watching the guest | As strict: the crash and its reason are still demanded |
| `test_links_and_backups_ignore_openssls_settings` | Six rules for three, and the whole cluster and a backup run under each | Stricter |
| Two `test_force_frees_*`, `test_a_gateway_that_takes_over…`, two of `NotarisedRecovery`, the fixture of `Fenced` | The fifth notary answers, or there is one stand-in | The old ones demanded bug 1200. The refusal is now asserted, and each keeps its demands |
| `Recovery` | Every host is listed. A primary of 0.4.0 gets a refusal. With all hosts heard, a restored etcd needs no force | They follow [the new rule](one-protocol.md). One silent host must still stop it |
| `LegacyRecord`, `StoredBridge`, `OneWitness`, `test_stored_clusters.py`, the black box's upgrades | They start from a stopped cluster. Cases that need a running copy without notaries are gone | No copy runs so any longer. Rollbacks, forks, power cuts and a missing second witness keep their cases |
| `AnyDisk`, `EtcdTrouble`, the observer, `mark_loss` | Seeds and excuses for records without notaries are gone | Stricter. The seeds with notaries are the same |
| `ServerTest`, `Fallback`, `NotaryClient`, `test_doctor` | 0.4.0 is refused, and holds no notaries back | They follow the same rule |
| `test_a_witness_that_shares_a_failed_check…`, `Outvoted.OthersThatDiffer…` | Replicas that agree stay until the operator chooses | The old ones demanded bug 615. The new ones also check the value after a power cut |
| `TwoGateways.ThatTimeOutlastsACrash…` | The standby cannot take over during the outage | Narrower, with the same demands. `DeadConnections` has the takeover |
| The simulator's check of a primary's empty epochs | They may carry the outage mark | As strict: any other content still fails it |
| `crash_later` | An alarm aborts the first thread | As strict: it still must halt the workload |
| `test_a_bad_request_or_a_full_heap…` | It repeats `ccr signal` until that succeeds | The old one raced with the crash that it causes. Other tests still demand that a first try succeeds |
| `Unconfirmed.AnAbsentTrader…`, `FullHeap` | The absent trader's order is cancelled. More sessions fill the heap | The first demanded bug 684, and every fill must still reach that trader. The second keeps its assertions |
| `json_fuzz`, `Confinement`, `test_a_release_outlasts…` | Fractions, three more calls, a stripped library | Stricter |
| `Moving`, `SpillingStandby`, `test_no_client_notices` | A mock's signature, a shared fixture, and the drain that left the manual's script | No assertion changed |

### Weaker

| Test | Verdict |
|---|---|
| Eight mutations of the protocol without notaries | They went with its scenarios, but some of their code stays: `LegacyGuard`, `LegacyNote`, `publish_notes` and `Primary::keeps_bridge`. It should be deleted |
| `believe-a-primary-that-had-one-image` | Only an assertion on that function catches it, and no longer a wrong release |
| `test_a_gateway_that_reaches_no_host_objects…` | Deleted, though a gateway still objects. The simulator and the rule's unit tests cover the decision, but not the real gateway's write to etcd |
| `test_a_note_that_returns_late…` | Deleted with its check: hosts no longer call `publish_notes`. So the note of a host that `--hosts` left out exposes no rollback when it returns |
| The scripts of bugs 642, 672, 680 to 687, 689 to 691, 694 to 696, 901 and 902 | Only unit tests and the simulator replaced them |
| Bug 722's script | It went with the branch of the manual's script that had the bug. No test has a daemon fail in what is left |

### Races that the reading found

| Test | The race |
|---|---|
| `json_fuzz` | The library casts a fraction to an enum by itself, so a record's `streams` got past the check of bug 1301 |
| `test_a_restart_ends_it_and_keeps_its_files` | Its 200 ms could run out before the ending began. The program ignores the signal, so a longer limit is as strict |
| `test_a_witness_that_is_moved_beside_the_other…` | It read the status once, perhaps before the swap. A wait for the same list is as strict |

## A thread that was stopped

`test_a_thread_that_was_committed_on_its_way_to_a_crash_is_stopped` went with its rule, which no release had: see [bug 1242](bugs/bug-1242-full-heap-stops-a-thread.md). Its case is open bug 840 again.

## The final check of 0.6.0: from 84052eb3

A model that wrote none of these changes read them. It ran only the libraries' cases.

### As strict, or following a fix

| Test | Change | Verdict |
|---|---|---|
| The tests of `tests/system`, bug 6103's script and the black box's `stopgap-*` that lack a third disk | They wait for "a third disk has room" instead of `protected` | The old ones demanded bug 6306. That reason comes after every other but the racks', so all else is still demanded. No limit changed |
| The same `stopgap-*` | They end by giving the room back | As strict: the recovery must first succeed without it, and `verify` too |
| `disks-fail-one-by-one-stalled` | It demands silence, and no longer that the standby's disk is recorded | One disk works then, and W6 forbids both a reply and that record. `second-disk-returns` has the move. Its later wait for `holding` is now met at once |
| The judge's "same connection", and the forced loss that it must catch | An address has a rule of its own, and a fork also spoils datagrams | Nothing changed for gateways. Only a forced recovery excuses an address |
| `PowerLoss` and its driver | A fill ends on a thread of its own. The exit for bug 6601 is gone | Stricter: every life now runs. The 20 ms only let a fill get ahead, and no demand rests on them |
| `Bug1201ForceExtends…`, `AWitnessWhoseLogEndsBeforeItsFill…` | Such a witness is refused, and no longer extended | The old ones demanded bug 6601. A witness that went back still needs force |
| `MemoryBudget.ALargeProgram…` | It waits up to a minute for the count to reach 0 | The test was wrong: an image counts while it lives, and the headroom's thread may hold it. A leak still fails |
| `test_the_last_witness_goes_on…` | It waits until no resync counts | As strict: its bug counted a failed replica for good |
| `test_a_standby_whose_disk_has_died…` | The spares are drained until the kill, there are two more notaries, and it ends on two disks | The standby can no longer escape its dead disk. Only two disks live, and the test now names both witnesses |
| `test_a_witness_whose_disk_filled…` | It first waits for the witness's failure | Stricter |
| `Spinning`, three libraries' cases for LTO | A shared helper. Programs that were refused must now answer alike | Stricter |
| `test_cut_short*`, and two deleted tests of split lines | Records without an address have format 2 again | They went with 59908d45, which no release had |
| The record's `start`, `feature_soak` | A host starts once, and an option has a default | Faults of the harness. No demand changed |

### Weaker

| Test | Verdict | The mend |
|---|---|---|
| The record's "protection returns" | It accepts the lack of a third disk without `--tight` too. On five hosts with room, a false report of that would pass | In `Site.look`, accept it only on a tight site |
| The record's `backup`, with `--tight` | Only the command's success is checked, and no longer the file's contents | Keep the files, and restore them at the end, once the standby's host has room again |
| Bug 6307's script | Its old trigger is fixed, and is now its control, which is right. But only the loop that counts is expected to fail, and not a job of over a second, nor frequent long jobs | A case for each |
| `weak` and `weak-lto` | The library takes the function's address, and no longer calls it. Only Clang with LTO needed that | Keep the call in `weak`, and add the old `weak-lto` for Clang to those that answer alike |

The first is mended, and `weak` calls the function again. The last hides no fault. On 55ad92ed the old sources, and a variant whose answer depends on the call, were refused with GCC, and with Clang without LTO. With Clang and LTO, the guest gave the plain program's answers.
`lto-constructors` leaves out the third constructor, which the two compilers order differently. With it, each guest still gave its plain program's order.
