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

That is still over two cores while it lasts. A gateway reads all records again after any failure of etcd, which was the largest part of the slow reads' bytes.

## One tick

Chores now run on the thread of the beats. A host with a resting workload went from 147 wake-ups a second to 131, and from 1.11% of a core to 0.91%, in one run each. The hope was 0.3%.
The rest is the notaries' beats, with about 40, and the steps that chores hand to other threads, with 30.
