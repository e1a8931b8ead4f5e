# What a large fleet reads from etcd

## The problem

The list of all hosts has 0.26 MB at 420, and costs etcd about 15 ms. Twenty workloads without a standby each read it every 300 ms ([bug 1806](bugs/bug-1806-missing-standby-polls-the-fleet.md)), and after a power cut each host read it eight times.

## The options

| Option | Result |
|---|---|
| A watch in each host | Not built. Every host's change would go to every host, which is the same square. |
| A marker key, written with each entry | Not built. Neither 0.5.0 nor a lease's end would write it. |
| **Ask for what has changed, and for the count** | As fresh as a whole read, so every caller has it, W6's too. By itself it does little for a power cut, in which every entry changes. |
| **Read only the racks nearby** | Three racks, whatever the fleet's size, and by name the hosts of the records in hand. Only a cluster with no known second disk, a notary that is long missing, and a placement's last resort read all. |
| **An older list for a search that keeps failing** | Half as old as the search, up to the fleet's routine interval. The protocol's 300 ms did not change, so a small cluster is as quick as before. |

With all three, the case of bug 1806 makes etcd send 0.26 MB/s in place of 14, after 4.3 in the first ten seconds. They were not timed one by one.

A first start still reads all names, without values, since after etcd's loss only the hosts' own lists show who is absent. After a restart hosts take turns at that.

## A restored etcd

Old revisions then mean something else. The first rule read a list whole after any new connection, since none outlasts a restore. But a busy etcd makes clients open connections all the time, so it sent most just when it could least afford to.
Now the newest entry is asked for again, and shows that the history is the same.

## Wrong guesses

- **That a first start is easy.** 420 empty hosts swamped etcd. Each had counted the fleet while it was small, read lists before it was on one, and did so from several threads at once. A slow read was then repeated every 300 ms.
  Now a host counts again, waits until it is listed, shares one read among its callers, and repeats a routine call once at each member.
- **That twelve cores would carry 400 workloads on 420 hosts.** At rest the hosts take 5.5. Once they are short of cores nothing rests, and they stay short.

## A power cut

`bench/many-hosts restart --like-a-fleet --etcd-cores 4 --hosts 420 --racks 20 --workloads 120 --unwatched 10`, with eight cores for the hosts, on a busy machine. Each row is one run, so noise may explain much of a difference.

| | Longest wait | etcd's core-seconds | Calls | MB | Elections |
|---|---|---|---|---|---|
| 0.5.0 | Its hosts swamped etcd as they first started, so the run ended | | | | |
| Lists read whole after a new connection | 47 s | 117 | 94,000 | 587 | 12 |
| Now | 11.5 s | 36 | 22,000 | 130 | 0 |

That is still over two cores while it lasts. A gateway read all records again after any failure of etcd, which was the largest part of the slow reads' bytes.

## Gateways that read only their racks

Each of 80 gateways also heard of every swap of 400 workloads. A record's key has no rack in it, and 0.5.0 must still find it there.

| Option | Against |
|---|---|
| A watch for each workload | A connection for each, up to 1,000. And a gateway must still hear of new ones |
| Several watches in one request | Over HTTP/1.1, Go's server may drop the rest of a body once it has begun to answer |
| No watch, and polls | A failover after a silence would hear of its new primary later |
| A small key for each workload under its rack | Every change costs each gateway a call |
| **A copy of the record under its rack** | Each swap writes twice the bytes. Chosen |

Only the last was built. A host of 0.5.0 writes no copy and deletes none, so a copy is never read alone. The gateway scans the names of changed records, and skips one only if another rack has a copy of that very revision.
After a failure, a large fleet's gateways take turns at reading afresh, and their urgent checks grow rarer as an outage goes on.

## 400 workloads

Each call was then logged by its first key, with `bench/many-hosts idle kill-in-each-rack restart kill-standby --like-a-fleet --etcd-cores 6 --hosts 440 --racks 20 --gateways 4 --workloads 400 --unwatched 14 --outage 6`.
That was one run on 32 cores, which the hosts filled. A call costs the three members together about 2 ms, whatever it asks.

| | etcd's cores, most in a second | Core-seconds | Calls | Longest wait |
|---|---|---|---|---|
| At rest | 0.56 | | 315 a second | |
| A primary dies in each rack | 3.8 | 25 | 10,500 | 0.08 s |
| A standby host dies | 3.5 | 30 | 11,900 | 0.06 s |
| A power cut of 6 s | 5.2 | 118 | 60,800 | 30 s |

There was no election. These were mended afterwards, and not timed one by one:

| Found | Now |
|---|---|
| Only resting copies put off their polls. 1,600 busy ones would make 530 look-ups a second, and their hosts 210 writes that prove etcd writable | Both are stretched in a large fleet. A report still tests etcd afresh |
| 309 reads of all hosts, 104 MB | A host that has just started makes do with the racks nearby. Moves back, and moves for a gateway's sake, begin there too |
| 171 reads of all gateways, 38 MB | A gateway that misses a primary keeps that list for a while |
| 4,000 urgent checks by gateways | They back off |

With those, a power cut of 105 hosts and 95 workloads on twelve cores took 6,600 calls and 8.4 core-seconds, and no client waited over 2.6 s. For each workload that is 70 calls, against 150, though that run had no outage and was not short of cores.
On 420 separate machines each member still took 2 to 4.4 cores for the first 6 s, so **the target of two is missed**. Nearly all slow calls there read the three racks nearby, whose every entry had just changed.
Next would be a roster that takes in only the hosts of its own records after a restart, and smaller entries.

Two things failed. A copy that lacks its notaries was made to wait for their beats, against a storm of retries that does not exist: its test passed without it, since a record that a copy knows is read without them. It was taken out.
And where etcd shares three crowded cores with 105 hosts, it keeps electing, and nothing came back from a power cut in 60 s. It needs cores of its own.

## One tick

Chores now run on the thread of the beats. A host with a resting workload went from 147 wake-ups a second to 131, and from 1.11% of a core to 0.91%, in one run each. The hope was 0.3%.
The rest is the notaries' beats, with about 40, and the steps that chores hand to other threads, with 30.

## The settings of 0.6.0

Each process keeps the lists of hosts that it has read, and asks etcd only for what has changed. Over N = 50, a host reads its own rack and the next two or so, and the whole fleet only as a last resort. For a while after its start, 46 s at N = 820, it makes do with any room in those racks. A gateway with `--rack` reads only its racks' records.

## On 0.6.0

    bench/many-hosts restart --like-a-fleet --etcd-cores 6 --hosts 420 --racks 20 --workloads 400 --gateways 1 --parallel 48 --clients 50 --pause 5

These are power cuts of 681b2020's sources, on 32 vCPUs. The first run had the cases `idle report kill-standby` before it.

| Machine | CPU stolen | Longest wait | All protected | etcd's core-seconds | Calls | Elections |
|---|--:|--:|--:|--:|--:|--:|
| EPYC | 12% | **106 s** | 147 s | 486 | 410,000 | **48** |
| Xeon | 1.4% | 4.3 s | 10 s | 41 | 33,000 | 0 |
| Xeon | 2.4% | 5.4 s | 11 s | 44 | 34,000 | 0 |
| Xeon | 0.5% | 4.2 s | 10 s | 35 | 32,000 | 0 |

Even the good runs fill etcd's six cores for some seconds. So the bad one was probably an overload that fed itself, once etcd had less CPU. That was not traced.
In the first run etcd took 0.4 core at rest, and `ccr status --json` 0.24 s.

**2,000 workloads on 1,000 hosts failed twice,** while the workloads were created. The machine ran out of its 32,768 thread ids, and nearly out of cores, so that size still needs separate machines.
