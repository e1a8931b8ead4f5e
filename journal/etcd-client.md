# Talking to etcd

## One try at a time, or overlapping tries

A failover is one read and one swap, and the machine that failed may have held etcd's leader too. A killed member
refuses connections. A frozen one says nothing, and a write that a follower has passed on to it is lost until
etcd's own timeout of several seconds. So the client has to repeat requests, and the question is when.

`experiments/etcd_retries` (`experiment-etcd-retries`) times a read and a write straight after the leader's failure: three
members on loopback, 20 ms heartbeats, 150 ms elections, 9 runs each, on a 32-core machine that was busy with
other work.

| Client | Leader killed: median, worst | Leader frozen: median, worst |
|---|---|---|
| One try at a time, 500 ms each | 165 ms, 211 ms | 509 ms, 764 ms |
| One try at a time, 100 ms each | 171 ms, 187 ms | 168 ms, 255 ms |
| Overlapping tries, one more every 50 ms | 176 ms, 226 ms | 168 ms, 240 ms |

A long timeout uses up most of the second that a failover has. A short one is as fast as overlapping, since the
election dominates both. It lost by reasoning, not by measurement: once etcd's answers take longer than the
timeout, as with a slow disk or a new TLS connection under load, it abandons every try and never succeeds.
Overlapping tries never abandon one. Their price is that every request must be safe to apply twice and late, which
is why the client picks lease ids itself and registrations are written by compare-and-swap. The gap between tries
follows etcd's recent latency, so that repeats do not multiply the load on an etcd that is merely busy. That was not enough: see [bug 291](bugs/bug-291-etcd-retry-storm.md).

## A revision is not enough for a swap

Revisions start again when etcd is rebuilt. A host that remembers revision 17 could then overwrite a recovered
record that happens to have revision 17. Each value therefore begins with the workload's id and the record's
version in fixed width, and a swap also compares those bytes. The same trick keeps a floor from falling without
a read first.

## A doorbell instead of a stream of changes

A watch can be compacted away, stay silent on a cut-off member, or resume against a rebuilt etcd. Gateways need a
periodic check for those cases anyway, and with that check in place the watch's contents add nothing. So every write
of a record also writes one marker key, the check reads that key, and any byte from a watch on it only makes the
check happen now. Checking the records themselves would cost gateways times workloads, since etcd reads a whole range
before it filters by revision. With the member in use or the leader killed or frozen, a follower saw the next swap
170 to 204 ms after the fault (`directory_test`, one run of each, busy machine). Gateways have since come to [use the watch's events](gateway-watch.md).

## Reading etcd's timeouts

`ccr doctor` must know whether etcd has short timeouts, and etcd does not publish them. It does lengthen a lease
to one and a half election timeouts, rounded up to seconds. A 1 s lease that comes back as 2 s shows the default.
This cannot tell 150 ms from 600 ms.

## Starting before etcd

A daemon gave up on etcd after 3 s, which after a power cut left nobody served unless a supervisor restarted it. A longer limit only moves that. Waiting only where there is data
would leave out gateways, which have none. So every daemon waits, says why at once and every 30 s, and exits only on an answer that time will not change.
A mistyped address cannot be told from an etcd that is down, so it now shows in the log and not as an exit.
