# An independent check

A black-box check was written from the manual alone, and run against an installed tree on a busy machine. These are
the faults that it found, which neither the simulator nor the fault runs had.

## A rolled-back disk was served

A witness's disk was put back by 94 replies, every host was killed, and the one gateway that remembered those
replies was frozen for 3 s. The restored primary waited 500 ms for gateways, and then gave 118 replies from a forked
history. The simulator had counted such runs as "nothing that it could hear remembered better", so it agreed with
the code and not with the manual.

A restored primary now waits until each gateway in its streams has greeted it or is due to be retired. The price is
5 s more after a restore when a gateway has died too, as after a power loss of every machine. No shorter wait is
right: until then the silent gateway's clients are promised their connections.

Plain `ccr recover` then said "with nothing lost". The halt had named no disk to distrust, because by then there
were new replicas, and the forked history had passed the floor. The record now says `replies_lost`, and only
`--force` clears that.

## A wrong secret deleted a workload

`ccr delete` and `ccr drain` write to etcd, which knows nothing of the secret, so a command meant for another
cluster took effect. Every command that writes now asks a host first, and the rest of them only if that one does
not accept. It goes on if no host answers at all, so that a workload whose hosts are dead can be deleted.

## After etcd was wiped, status said "No workloads"

Registrations count a host's copies, so `ccr status` compares those counts with the records, and asks only the
hosts that have more. In a cluster that is well, that adds one read of etcd and no request to a host.

## A failover on a full link silenced one gateway's clients

With 32 Mbit/s offered to a 16 Mbit/s link, replies came every 0.2 s, but seconds late. After a failover some
clients heard nothing for up to 4.6 s. Each gateway resends its backlog in one go, and the guest's ring took all of
the first before any of the second.

A new primary now gathers the backlogs, for 100 ms at most, and feeds them in proportion, which is close to the
order in which they first came. It could release nothing for up to 66 ms anyway. Taking turns by event would not
do: a short backlog would end early, and that gateway's next request would wait behind all of the long one. The
first try took the proportion of bytes, and the check still saw 1.57 s, because requests of 10 and 3,000 bytes cost
the guest the same. It is now of the gateway's batches, which follow the time of arrival. Three runs on a busy
machine then had silences of 0.34 to 0.70 s.

## `protected` was claimed where a failover took over a second

| The standby | Longest wait in the check | Now |
|---|---|---|
| was cut from the witness | 1.27 s | It asks the witness every second, and says when no answer comes. |
| was cut from etcd | 1.69 s | It says when its look-ups have failed for a second. |
| had its parked guest stopped by a signal | 2.32 s | A guest is sent `SIGCONT` as it resumes. |

The reason travels in the acknowledgement's old `ready` flag. A standby cannot tell whether etcd is down for
everyone, and need not: no failover would work then either, so `unprotected` is true. That changes no record and
holds no reply.

## Smaller things

- A workload that was `down` said only "the primary is not running". Status now asks its replicas' hosts too.
- `recover --force` called a halted primary's copy "the standby". It now names only the host.
- `recover` with no name and `create` with no program exited with 1, not 2.
- A witness whose disk filled is of use again only after a restart of its host. That is documented, not changed:
  after a failed write, only reading the files again shows what they hold.
- Simulator seed 792191 failed, and the promises do not cover it. The only gateway was cut from etcd before the
  first replica was recorded, and then the primary froze, so the gateway knew no copy that could tell it of the
  takeover. The workload had never been `protected`, and nothing was lost. The simulator's rule that service must
  go on asks for more than that, and stays as it is.

## A witness was dropped too quickly

The second check killed the witness's host, and the primary's and the standby's 30 ms later. The primary had seen the
witness's port close and dropped it in between, so the record named only two copies in memory, and the workload needed
`recover --force`. The rules allow that, but it is how a cluster that is shut down by a script ends. A witness whose
process is gone then stayed recorded for 250 ms, at the price of a pause of that length, until [bridges](power-loss.md) made that needless.
