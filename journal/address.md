# An address in place of gateways

A client's connection ended at a gateway, and died with that machine. Now a workload may have an address that its primary's host serves. [address-tcp.md](address-tcp.md) has the part between the wire and a connection's bytes. This page has the part between those and replication.

[recall.md](recall.md) has the pause. The last section says what is missing.

## The design

**An address is one stream, like a gateway's, whose state is in the checkpoint.** So `Gateways` feeds the guest, blames a crash and closes an orphan's connections as before.

| Part | Job |
|---|---|
| `protocol::Connection` | What one connection means to the guest: events, credit, turns and limits. Gateways use it too |
| `protocol::AddressStream` | Turns a `tcp::Service` into events, and released output into its calls. No I/O |
| `gateways_address.cpp` | Joins that stream to a primary, by calls and with no messages |
| `copy::AddressServer` | Owns the `Edge`, on the copy's loop. A standby keeps its filter loaded |
| `copy::ClientDevice` | Looks at the host's device ten times a second |

- **The changes of the table ride in the last entry of an epoch,** because they count what the guest consumed in it. More than 512 KiB go ahead in entries that end no epoch. If TCP needs a commit while the guest closes none, the primary appends an empty epoch, one at a time.
- **A record's input side is as of `consumed`, and its output side as of `confirmed`.** A successor delivers the output from there again. So an upgrade, which appends its new program's output to the stream, needed no change. Nor did merges, resyncs, restores or archives.
- **The stream's id is a hash of the generation.** After a forced recovery the old stream is retired like a dead gateway, and its peers are reset. Backups never had streams, so `create --from` and `recover --as` start with no records, and take only the address that they are given.
- **The sockets outlive a restart in place,** and the stream replays the input that no entry has consumed (R10). After a crash that loses the image, the standby runs one event an epoch for a second, while the clients send theirs again.
- **After an outage only the clients that have left are read at first** (R7). The first version read all, and held the guest. But a stream keeps its order, so a request ran before the close of a client whose machine had vanished. The cluster test found that.
- **A successor outwaits the lease,** since no client takes a term, unless it can [dismiss the old filter](dismissal.md).
- **0.5.0 cannot read the spec:** the address stands in the place of the port's number. A new field would have been dropped by any old host that wrote the record. In etcd the record has format 3. A host and a gateway of 59e814cd ran beside it through a failover: they took no copy, no notary's seat and no port, and served a plain workload on the same port.
- **The address is the claim,** under `/ccr/addresses/`, in the transaction that creates the record.

## What lost

| Option | Why |
|---|---|
| All input in the log, so that the table follows from it | A sixth more bytes, by estimate, where the rack needs fewer. Counts take about 3 bytes a request. Not built |
| `gateway::Clients` whole, over an interface for sockets, with a ledger of parked input and kept output beside it | Written, and dropped before it ran. The ledger and TCP's rules both needed every count, and `Clients` keeps a backlog that a mark of confirmed output cannot see |
| At a crash, park all input and rebuild the sockets | Input on its way would wait 200 ms at each crash, and the order of events would change between the two tries |
| Read the sockets only on a release, or a tick later (`attempts/address-clocked-reads.patch`) | Less CPU, and a worse p99: see below |

## Measurements

`bench/rack --guests 3 --resident 128MiB --memory 1GiB --warm-up 2 --seconds 4 --witness-dir tmpfs`, on five cores of a machine whose load was 50 to 90. That is too noisy for more than a direction. Cells have the worst server's p99 in ms, and ccr's cores, for two rounds.

| Arrangement | Steady | `--burst` |
|---|---|---|
| Two gateways | 13, 27; 1.7, 1.2 | 47, 87; 1.3, 1.3 |
| **Address, reading at once** (`--gateways 0`) | 6, 15; 3.3, 2.3 | 43, 89; 3.0, 1.9 |
| Address, reading on a release or after one tick | 12, 36; 2.3, 1.5 | 67, 89; 2.2, 1.8 |
| The same, after four ticks | 10, 15; 2.4, 1.9 | 97, 129; 2.1, 1.8 |

Reading at once makes many small epochs, so it takes up to twice the CPU. Twenty guests on a quiet machine [chose otherwise](rhythm.md).

`tests/system/soak 120 --address --seed 7 --clusters 2` lost no connection and broke no promise. Its clients each have one request out.

| Fault | Count | Median of the longest wait, ms | Worst |
|---|---|---|---|
| The primary is killed, frozen or cut off | 16 | 215 | 440 |
| It dies silently | 9 | 212 | 434 |
| Switchover | 4 | 32 | 42 |
| Input crashes the guest | 4 | 124 | 995 |
| All hosts and etcd lose power | 6 | 3,471 | 6,879 |

With 400 sessions at 20,000 requests a second, the three kills that were read paused for 252 to 274 ms. A request that the dead host never committed waits for its sender's timer of 200 ms, so some client always does. The target is 200.

## Changing the address

`ccr set --address` goes the way of a resize. A plain swap would leave a primary whose term began with the old address, and copies whose filters are for that. A succession brings new copies and a new term at once.

- The stream's id also takes a number that each change draws. With the address alone, a workload that came back to one would meet a stream that is retired for good.
- The old owner resets its clients once that record is sealed, since nobody will answer them there again.
- Removing an address was built, and taken out. A host of 0.5.0 could then be handed entries that it cannot read.

## What is missing

1. The pause in a burst misses its targets: see [recall.md](recall.md).
2. A gateway exposes a copy whose disk went back (R8). An address does so only for a connection whose peer acknowledges too much, and it resets that one and serves on.
3. Slow peers' output counts in `MemoryBudget`, but does not spill, and its bound of 1 GiB does not shrink with the host's room.
4. A client link that keeps its carrier and passes nothing is not noticed.
5. A halted workload keeps its sockets, which answer with a shut window. It answers no ARP, since it has no lease, and nothing at all if its image went too.
6. There is no PROXY protocol.
