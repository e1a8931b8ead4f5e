# Readiness asks what a failover asks

`protected` promises that any one host's death costs under a second. It stood in four cases where that was false, because readiness had its own tests, each weaker than the failover's.

| Under `protected` | One death cost | Now |
|---|---|---|
| The standby's disk takes 0.6 s for a flush (1801) | 3.6 s, and with three hosts for good | `unprotected`, and the standby moves after 5 s. If it cannot, replies are late |
| It is full (802) | Showed, but stayed so beside idle hosts | The same |
| It is a witness's disk too (1802) | 2.1 to 5.4 s | `unprotected`, and a copy moves at once |
| The primary cannot reach etcd (738) | 1.7 s | `unprotected`, and a switchover after 15 s |

## One function

A primary asks `Cover::has_enough_disks` whether replies can flow. The status now builds the `Cover` that each host's death would leave, and asks the same. The other option was a list of bad layouts: the standby beside either witness.
That is wrong both ways. Beside a witness on a fourth host it may be harmless, and the list would have to follow each change of the rule for two disks.

So a cluster of exactly two disks is `unprotected` in its usual layouts, where it said `protected` before. Commands that wait for protection go on once no third disk has been found, and `create` warns.

## A slow log is a log

A write that took over 500 ms counted as failed for the next 1.5 s, though its entries were on disk. A disk on which every write took that long therefore never released a reply.
Now only an error, or a write that is still under way, counts so. The simulator runs six layouts with flushes of 0.6 and 3 s, and replies come in all.

The test also asks for room: a sixteenth of the host's largest image, which lasts a guest that ships 15 MB/s for two fills. A denser guest can still fill a disk that is nearly full, and then waits for its new witness.
To go by the wire rate would be exact, but `protected` would then come and go with each burst, and move standbys in the middle of one.

## Moving

| Option | Verdict |
|---|---|
| The standby gives way for as long as it is unfit, as a witness on a full disk does | Where no host is better, its primary lists the hosts three times a second for ever |
| **One round of placement, and then intervals that double** | Chosen. The old copy serves until the new one joins |
| Move a standby that cannot use etcd, or reach the notaries | Not built. Its primary cannot tell that from slow writes in etcd itself, when a whole fleet would refill its standbys |

## The settings of 0.6.0

A fault on a path that only a failover would use shows within:

- 1 s if any of those links is cut, or etcd stops answering or keeps taking over 250 ms for reads;
- about 3 s if etcd refuses writes or takes over 650 ms for them;
- about 3 s if its disk fails or is slow;
- about 4 s if such a link loses large packets or carries under about 5 Mbit/s, plus 125 ms for each tested path over 20, and within 1 s if it is so from the start. A shaper that passes bursts of 100 KB hides this. Up to about 10 Mbit/s, `protected` may come and go.

A standby that is not ready moves: at once from a witness's disk, after 5 s if it cannot log or serve the address, and after 20 s if it cannot reach the witness. Every other try moves the witness, where that may help. Tries then come at intervals that double up to 5 minutes.

A queue shows once it has delayed an answer. Each report waits up to 0.5 s for the standby's test of etcd. If that fails or is slow, a switchover is refused too.

An epoch is long once the guest has worked on it for 400 ms. It ends `protected` until it is released, and 600 ms longer if it changed over 128 MiB.

A notary does not count once three syncs in a row have each taken over 250 ms. An idle one notices a slow or dead device only at its next write.
