# Where no fix exists

## The problem

Six known issues had outlived every patch, each with an argument that nothing can close it. Such an argument had been wrong before ([bug 301](bugs/bug-301-forced-recovery-forgotten.md#the-fence)).
So a model that had written none of the code tried to refute each: by a design that closes it, or by a case of the bug that the argument leaves out.

| Bug | The kind | What the argument left out | What came of it |
|---|---|---|---|
| 892 | No fix | An old workload that the new site can reach | **Fixed** |
| 840 | No fix | A crash before the request's own answer | A weaker sentence than was proposed |
| 301 | No fix | One stand-in is enough, if the real hosts still run | A wider sentence, and a warning |
| 288 | No fix | Nothing | A warning |
| 672 | No fix | Closes that the primary already holds | A design, not built |
| 616 | No fix | An operator could say that a cluster is new | Built for `apply`, as bug 10308 |

## 892: two sites serve after a forced take-over

**The argument.** The old site cannot tell an absent store from a claimed one, and the new site cannot tell an old one that is cut off from one that is destroyed.

It assumes that the two cannot talk, which the bug's trigger does not say. Its own script had both workloads in one cluster. The command read the old record there, and left it serving. The manual's way back in time is such a take-over too.

| Attempt | Verdict |
|---|---|
| The command halts an old workload in its own cluster, as an archiver would | **Built.** It swaps just after the claim, before the successor has a record. If the old notaries are away, it says so and goes on |
| It tells the old hosts of the claim, at the addresses in the archive | **Built.** That works if the sites share a secret. It comes last, since it waits for hosts that are most likely gone. The pause is in memory only, and the archiver must still record it |
| Refuse while the old workload runs | It cannot see another cluster's, and one with no way to its archiver could never be replaced |
| Hosts read the store themselves | Each would need its credentials, and "no way to the store" is left |
| A lease in the store | Each outage of the store stops every workload |

Sites that cannot reach each other are left, and there the argument holds. `test_a_forced_take_over_halts_an_old_workload_in_its_reach` shows the fix, and `test_an_archiver_needs_no_etcd_to_start` the rest, with its warning and its halt.

## 840: a late crash halts a server

**The argument.** Every state that has a request's answer leads to the crash, and every earlier one takes that answer back.

The proposed promise was that ccr "undoes a crash that comes before the request's answer is released". That is false. A request that is never answered halts the workload too, if it crashes the server after somebody else's answer, or after a wait of seconds.

| Attempt | Verdict |
|---|---|
| Hold all output until the request is answered | A long poll waits for another client's next message, which waits for that client's answer. So there must be a bound, and a program can crash just after it |
| Release the others' answers, and undo only the request | They were computed from memory that it had changed. This is the same argument, with *any* answer since the request in place of its own |
| Go back, replay the others' input, and go on if the output is the same | It needs a second checkpoint and an input log on each replica, and fails for any answer that has the time or a count in it |
| Hold the epoch without a bound while nobody waits | It would cover a long sleep on an otherwise silent server, and one health check ends it. A failover runs an open epoch again, so each idle long poll would leave the workload `unprotected` |
| Stop the thread for good | Tried before, and lost confirmed work ([bug 1242](bugs/bug-1242-full-heap-stops-a-thread.md)) |

Each attempt moves the bound, and none removes it. Two more claims of the argument fell:

- "ccr loses nothing that Linux would keep." The crash is undone with its epoch, so what the program wrote to its files as it died is gone. Linux would keep a fatal handler's last save. No reply rested on it.
- "Nothing can serve it." `ccr resize` and `ccr recover` go on with the memory if the cause has passed.

`test_a_crash_after_an_answer_halts_it_with_its_memory` shows both triggers, and both of those.

## 301: the old history returns after force

**The argument.** Disks that return have the same bytes whether or not a recovery happened without them.

It holds. But "three such disks" is the count only for hosts that have restarted. Replies need no notary while two witnesses are in sync, and the fence is content with one in-sync copy that is gone.
So if the primary and its replicas are only cut off, and one is no notary, a single empty host in that one's place lets force go on beside them.

| Attempt | Verdict |
|---|---|
| Ask for a stand-in for every copy's host | It takes three false statements in place of one, and ends nothing. A real host that has restarted, and is no notary, looks the same, so it would no longer do |
| Returning hosts wait for a gateway that they know | That one may have missed the recovery too, and a site without gateways' disks would never start |
| A stand-in takes the old address away | The old hosts may be on the far side of the cut, with their clients |
| Refuse force with three stand-ins | Three destroyed hosts would have no way back to their name and port |

Force and its dry run now name each host whose word they take on trust. `Bug301TheFenceNamesEachHostThatMayStandInForAnother` has the single stand-in, and `Forced.TheOldHistoryHaltsOnceSomebodyWhoKnowsOfItReturns` the three disks.

## 288: ids repeat after a restore

**The argument.** The next id is a word of the state that was asked for, and ccr cannot tell which.

| Attempt | Verdict |
|---|---|
| Look for repeats that ccr itself causes | None found. `getrandom` and `/dev/urandom` go to the host's kernel, so ids that are drawn afresh differ |
| Pass for a `fork`, by a new process id | Some libraries would reseed. No counter would move, and mutexes and pid files hold the old id |
| Restart it on its files | Those have gone back too |

`create --from`, `recover --as` and `recover --force` now warn, except for the take-over of a hand-over, which loses nothing. `test_going_back_warns_that_ids_repeat` shows it.

## 672: an order passes a close

**The argument.** A close that is still on its way looks like none.

That is so for a close in the trader's network, or behind a slow gateway. It is not so for the script that was left. There each gateway had resent its close to the restored primary, behind other input, and only the order between the gateways was unknown.

| Attempt | Verdict |
|---|---|
| After an outage, tell the guest first of each close that no input of its own connection precedes, and drop it in its turn | It would pass that script. The checkpoint must then list those, or a failover repeats them. One last Heartbeat before the close defeats it |
| Gateways stamp their input, and the primary merges by time | It needs a new stream format and clocks that agree. A gateway whose window is full does not read, and so stamps late |

Neither ends the kind, which takes no outage at all: a gateway that stalls for under 5 s is enough. Nor is an answer wrong. A close has no acknowledgement, and the seller is told of the fill at its next Logon.
`test_an_order_that_passes_a_close_trades_like_any_other` shows that.

## 616: a cluster of empty hosts looks new

**The argument.** With an empty etcd and only empty hosts, nothing that is present differs from a new cluster.

| Attempt | Verdict |
|---|---|
| Ask the gateways too | One that has run throughout guards the workload already. We emptied etcd and all five hosts, and `create` failed, since the gateway kept the port. One that has restarted knows nothing |
| A command that founds the cluster, without which `create` refuses an empty etcd | **Built for `apply` alone,** as `--new-cluster` (bug 10308). It stops an unattended `apply`, at the price of one more step for every new cluster. It moves the guess to whoever scripts that step, and a backup of etcd from before the first host still looks new |

Nothing is destroyed: the old hosts keep their copies, which `ccr status` lists when they return.

## A restart accepts a partial save

**The claim.** No rule that sees only the program can refuse every restart that loses confirmed state, and accept an ordinary one, if it is right to drop a statistic that clients have seen.

**The proof.** Take a server that counts requests in two variables, `a` and `b`, and on SIGTERM writes `a` to a file. In one deployment `b` is a statistic, which starts again at 0 by design. In another it is a balance that clients were told, and the author forgot to save it.
The two have the same code, memory, calls, files and replies, before the restart and after it. Only the author's intent differs. So ccr does the same with both: it either loses the balance, or refuses a right restart.
To refuse both is to refuse every server that drops anything which a client has seen, such as Redis with its `INFO` counters. Each restart would then need `--force`, and the balance would be lost by force.

| Attempt, on paper | Why it fails |
|---|---|
| Compare the old memory with the new program's after its load | Another build has another layout. Even the same build differs in each pointer, cache and statistic, and nothing marks the bytes that matter |
| Demand that the save reads all memory that requests wrote | Indexes, buffers and free blocks are written and rightly never saved. A save may also read `b` and not write it |
| Ask both programs the same requests, and compare their replies | ccr knows no protocol, so it has no request that covers the state, nor one that is harmless. Times and ids differ rightly |
| Replay all input into the new program in place of a save | No log reaches back to the start, and threads, clocks and peers make a replay differ |

**What the proof leaves out** is a save or a load that is partial because of ccr: for lack of memory, room or a call, or because the start was cut short. Those are bugs, and nothing here shows that all are noticed. Looking for them found bugs 10802, 13301, 13302, 13308, 13309, 13701, 13705 and 13708, and [some late loads](when-a-start-ends.md#what-is-left) still pass.
Nor does it cover a rule that is told the intent, such as an operator's probe that both programs must answer alike. That is possible, and is not built.
An operator who knows the program can still compare: restore a backup under another name with the new program, and ask it.

## 10401: an archive that has gone back

**The argument.** Take two histories that agree up to some object of the archive. In one the old site then stops. In the other it serves on, and the store later loses all newer objects. The store has the same bytes in both, and the right outcome differs. So no reader that has only the store can be right in both.

It must ask something that did not go back with the store.

| Attempt | Verdict |
|---|---|
| Ask the old hosts, at the addresses in the archive | **Built** for a take-over without force. It needs their secret, and one of their copies |
| Hosts answer anybody who shows a token from the archive | It opens each host to a site without its secret, and fails for hosts that are gone, which is when an archive is used |
| The hand-over prints a token, which the take-over needs | It moves the check to the operator, who may pass the old token as well as the old store. The mark's age, which is now printed, tells the same |
| A take-back removes an object that the take-over needs | A rollback brings it back |
| Copies of the newest objects, or a second store | They go back together, or it is [a second archive](../docs/archive.md#keeping-one), which one may keep already |
| Refuse whenever the hosts cannot be asked | Two sites with their own secrets could move only by force. That is safe, and was rejected for its price |
| The new site writes a random number to the store, and the old site echoes it in a fresh mark | **Not built.** No rollback can contain that echo, and it needs no shared secret. The old site must run, as it does in a planned move |
| A mark expires, and a take-back waits that out | **Not built.** It needs bounded clocks, and covers only a take-back |

A plain restore names its moment, and promises no more.

**What the argument does not show** is that no fix exists. It holds only for a reader that has nothing but the store. A second reader found the last two designs, and a case with every host in reach: [bug 13802](bugs/bug-13802-hosts-vouch-for-a-used-hand-over.md).
What is left is a take-over whose old hosts cannot be asked, or never heard that another site used the hand-over. Its fix is not built, and `tests/open_bugs` has a script for the first case.

## 606: disks that are one behind a hypervisor

**The argument.** A guest kernel sees only what the hypervisor answers. Take a cluster whose two virtual disks are two files on two drives, and move one file to the other's drive while both machines are paused. Every byte that either kernel can read is the same, and a hypervisor may delay any answer. So for each run on two drives there is a run on one that no program can tell from it. ccr must release replies in the first, and so does in the second. A RAID controller is the same case, and so are different volumes of a storage network on one hidden drive. One export or volume that two machines mount is not: they could see that, and it is [open](leads.md#found-by-reading).

| Attempt | Verdict |
|---|---|
| Compare serial numbers or world-wide names | They name the virtual disk, so two files on one drive differ. And the test machine's serial number is the constant `overlayblk`, so equal ones prove nothing either |
| Compare file systems' UUIDs | The same: equal for machines from one image, and different for two volumes on one drive |
| Load one disk, and time the other | A cache or a limit on each volume hides the sharing, and a shared link fakes it. It would also stall a witness on purpose |
| Count a rack as one disk | That is `--survive rack`, with which an operator can say what ccr cannot see |

The argument left out containers, whose kernel does know. That was [bug 10602](bugs/bug-10602-containers-hide-a-shared-disk.md).

## 615: a bit flips on the primary, and is read before a check

**The argument.** If the guest loads a word that has flipped, what it then stores and sends are ordinary results of ordinary instructions. Replicas apply those and run nothing. There is a run with sound memory in which a program stores the same, so only a second copy of that word, compared at the load, can tell the two apart.

| Attempt | Verdict |
|---|---|
| Check each page that an epoch has written against its last hash | It catches a flip that a write would copy, but not one in a page that is only read. That is the case which gives a wrong answer |
| Check each page that an epoch has read | Only stores are instrumented. Finding reads takes a fault for each page and epoch, and a flip just after the check still passes |
| Hash the whole image before each release | 16 GiB at 10 GB/s is 1.6 s a reply. A word that was read and then overwritten still passes |
| Run the guest on the standby too, and compare the output | That would close it, and is another design: it needs deterministic guests, and the standby's host would need twenty guests' cores |
| Keep each word twice, and compare at each load | That is what error-correcting memory does, with no cost in time. The manual demands it |

These were reasoned, and not built. The argument holds only for words that a guest loads, and not for bytes that ccr itself holds. A checkpoint's output and parked input now have checksums ([bug 10605](bugs/bug-10605-verify-passes-other-held-output.md)). Queued datagrams, a gateway's buffers and a live connection's own output have none, and are [open](leads.md#found-by-reading).

## 13508: an urgent byte whose pointer was lost

**The argument.** A sender keeps one urgent pointer, and what it resends points only at its last urgent byte. Take two clients that send `1090\n1090\n` while the primary's machine is dead. For one both nines are urgent, and for the other only the second. Their first segments differ, and reach nobody. What they resend is the same, and the right input differs. So no successor can be right for both.

We ran those two against plain Linux, with a firewall rule that dropped everything for half a second. Each resent one segment, with the same bytes, flags and pointer. An ordinary socket read `1090\n100\n` from both. So a gateway has the same fault whenever packets are lost.

| Attempt, on paper | Verdict |
|---|---|
| Recall the first segments | It is built, and makes a switchover right. A dead machine has none to give |
| Have the standby keep them too | They go to the dead machine's MAC until the failure is noticed |
| Deliver every urgent byte as input | The stream would no longer depend on losses, but be wrong each time for a program that expects Linux's. That was bug 10202 |
| Reset a client that resends an urgent pointer after a takeover | It ends the connection of each client with a single urgent byte, which is now served rightly. And ordinary loss does the same with no takeover, where a resent segment looks like a first one |

The manual now says so, and `tests/open_bugs` has its script.
