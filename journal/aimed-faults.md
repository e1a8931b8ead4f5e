# Faults aimed at the features of 0.6.0

Each was chosen by reading the code, and run on the real programs, on three cores of a busy machine. Clients checked every answer. None found a lost reply or a wrong one. These were one-off scripts, and are not in the suite.

| Aimed at | Tried | Found |
|---|---|---|
| Threads that spin | Bad orders behind the queue; timestamped work; a spinner for each client; spinning and then blocking; sleeping polls | Bugs [6301](bugs/bug-6301-crash-behind-a-spinning-queue.md), [6302](bugs/bug-6302-naps-in-timestamped-work.md) and [6305](bugs/bug-6305-a-spinner-for-each-client.md) |
| The feed and the journal | Over 170 kills, freezes, cuts, power cuts, restarts, rehearsals and resizes. Every datagram and reply had to be in the followed journal | No datagram was wrong or out of order. Bugs [6303](bugs/bug-6303-datagrams-after-the-lease.md) and [6304](bugs/bug-6304-cp-overwrote-a-followed-journal.md) |
| `--env` | A secret, looked for in etcd, status, events, `doctor` and `apply`'s errors | It is in none. The host that started the program keeps it in a private file |
| `--survive rack` | A rack lost just after a witness lagged, a takeover, `create`, `set` or `resize`; a witness's rack, and then its own | Nothing. One run of 28 waited: a witness's host restarted as the rack was lost, which probably left the notaries no quorum |
| Disks | No blocks or no inodes on two to five hosts, with a kill, a crash or a power cut meanwhile | Replies resumed within 0.6 s of room. With 30 MiB free on the standby's disk and no spare host, `protected` stood, and one death held replies a few seconds later |
| Memory | Guests that outgrow their hosts; evictions beside further deaths; limits on a host's address space | With `--overcommit` a restore never evicted, and stayed down. That is fixed |
| An address | Pipelines, large messages, half-closes and reused ports, through single and double faults, by IPv4, by IPv6 and with 0.3% loss | Nothing |
| Merges and replays | Lines, whole pages and frees mixed, through power cuts and wiped disks, with the whole store compared each time | Nothing |

Two guesses were wrong. A standby that is cut off with the far witness does not fight the primary for the address: the pause was the same before T8. And a replay's packed lines cannot be reordered across moments, since a delta has only one.
