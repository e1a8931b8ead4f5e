# Bug 301: hosts that missed a forced recovery can go on without it

`ccr recover --force` names new notaries because it lacks a quorum of the old ones. So that quorum may still exist, among hosts that are away. If they
return and etcd has lost the forced record, they go on with the history that the operator left. Replies that were given since the recovery are missing from it.

At first only the new copies put the record back, and the command told the former notaries that answered. Writing the tests showed a second way, with no fault of etcd:
an old primary that found the forced record, and could not reach its notaries, took it for a swap that was not sealed yet, and went on serving.

## What was done

| Who knows | What it does now | Test |
|---|---|---|
| A gateway that was served | It never takes an older generation's output, as before. It also swaps the forced record in again, within 2 s of seeing etcd's. | `Forced.AGatewayPutsItBackIfEtcdLosesIt` |
| The same after a restart, with `--data` | It starts from the forced record, which was on its disk before the first reply, unless that disk failed or stalled for a second. | `Forced.AGatewayRemembersItThroughAPowerCut`, `test_a_gateway_remembers_a_forced…` |
| Any host whose notary holds it | The same, at its start, and within a second of each new connection to etcd, since none outlasts a restore | `ANotaryPutsAForcedRecordBackAsSoonAsItReachesARestoredEtcd` |
| The same hosts | They send it to the former notaries every 10 s, until each has synced it. That needs no etcd. | `ItsNotariesTellEachFormerOneThatReturnsThoughEtcdIsDown` |
| etcd alone | A former notary signs it, and an old primary holds its output, though nobody can say that it was sealed | `TheyLearnOfItThoughItsOwnNotariesAreAway`, `Forced.TheOldPrimaryHoldsItsOutput...` |

The notaries tell the former ones, and not the primary: there are five of them, they need no swap to note who has heard, and they also do it while the workload is down.
The price is a dial every third of a second to each former notary that never returns.
A notary keeps quiet about a forced record that it does not know to be sealed or taken up, unless etcd's has fewer recoveries behind it. A reader found that such a failed attempt could otherwise undo the next one, if that came from a slower clock.

| Not chosen | Why |
|---|---|
| A returning copy asks every listed daemon before it goes on | etcd's list goes back with its records, so the answer proves no more. After a power cut it costs the square of the fleet. |
| Notaries compare every forced record with etcd each second | After `--all --force` that is five reads a second for each workload, for good. |
| The gateway's veto makes the old copies put it back | It finds them only through etcd, so it can write there itself. |

## The fence

That left the case in which nobody who knows runs. A tester's script showed it: a confirmed count of 200 went back to 100, with no command.
We had argued that no fix exists, since the hosts that return have the same bytes whether or not a recovery happened. The mistake was to let force go on without changing those bytes.
It now [needs a quorum's promise](../one-plan-and-a-fence.md#the-fence). `Fenced.TheOldHistoryNeverServesThoughOneDiskThatWasCalledDestroyedReturns` shows it.

| Also weighed | Why it does not close it |
|---|---|
| A record lists each dropped witness until its host has confirmed its end, and returning hosts wait for all of those | They cannot tell when a recovery may have happened, so they must wait after every outage of etcd or power. |
| After etcd's loss, plain `recover` needs all five notaries | Force may have taken a copy on a host that is none of them, and the rollback of a folder needs no command. |

Playing each fate of etcd against each kind of knower found [bug 382](bug-382-lost-forced-record.md).

## What is left

Empty hosts may promise for destroyed ones. If three or more of those disks return after all, they can be part of a quorum that never promised, and only those who know can stop it.
[No fix exists](../where-no-fix-exists.md#301-the-old-history-returns-after-force), so force names those hosts, and the promises assume that they stay off.
