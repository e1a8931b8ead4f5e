# Notaries and lagging on separate machines

## The question

Every rule that is new since 0.4.0 was tuned over loopback, where a round trip takes 20 µs and all hosts stall together. Users run on separate machines, which stall one at a time.
One machine cannot say what these rules do with round trips of 1 to 2.5 ms and a hypervisor that takes cores away:

1. Do replicas step aside, or primaries get deposed, when nothing has failed? Is each workload `protected` for 99.9% of the time?
2. Is the worst server's p99 in bursts half of 0.4.0's, now that each reply waits for two disks? On one machine that figure measures the shortage of cores that all roles share.
3. Does a primary's death in a burst cost under 300 ms, and the loss of the standby's machine under 100? A threshold that has learnt the noise may be far above 10 ms.
4. Do all workloads serve within 15 s of a real power cut's end, with every answer right? Only a virtual machine's disk drops what was not synced on all hosts at once.

The smallest cluster that answers is one rack: 21 primary hosts of 2 cores, a standby host and its spare of 8, four machines of 8 for gateways and clients, and three of 2 for etcd.
Twenty racks run only if one meets its target.

## The second question

The first rack found no flapping, but this version was slower than 0.4.0: the median server's p99 in bursts was 117 to 123 ms against 83 to 89, and one slow machine's server ran seconds behind.
Loopback shows neither, since bytes and syncs cost little there. The same rack must say:

1. Which of these limits a burst: entries that go uncompressed once the cores are busy, log segments that are not zeroed, the windows, or the link's rate? One run switches among them every 6 s.
2. Does a starved primary now leave its host, and do the others stay?
3. How long does a read of etcd take when twenty standbys are late at once? They took 60 to 140 ms to step aside, with thresholds of 10 to 40.

## The third question

Primaries of 2 cores are full in a burst, whatever the policy. 0.4.0's figures for one rack had 4. With those, is the link the limit, with and without `--uplink`? Do the mended rules hold when hosts die in a burst?

## The last question

With 4 cores a primary polls, which doubles its machine's use, and the worst servers were those with the most time stolen. Does polling cause that? And what does the finished version do in every row of the table, in turn with 0.4.0?

One more followed from it. A destroyed standby cost 560 ms, where it had cost 113. Is that the repeated acknowledgement of a machine whose network dies first, or a busy link? Three workloads, with a freeze and then a destruction, tell those apart.
