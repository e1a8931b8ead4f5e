# Upgrades and resizes that keep the heap

At 14 GiB an upgrade paused clients for 20 to 52 s, and a resize for 11 to 34. About half of an upgrade was saving and loading, and the rest was filling the replicas afterwards.
A resize spent nearly all of it sending what the replicas held already. [upgrade.md](upgrade.md) has the design that this builds on.

## The new program's state

| Option | Pause | Against it |
|---|---|---|
| Save and load, and fill the replicas meanwhile | The load: about a second a GiB | Built, for every guest that cannot do better |
| Convert a snapshot while the old program serves, and then replay its input on the new one | Short | The new code may answer differently from what clients have been told, and clocks and timers would need recording. Comparing the output finds that, but then fails just the releases that change behaviour |
| The same, with a journal of changes that the guest writes | Short | A second serializer, in every path that changes state. One missed change is a silent loss |
| **Keep the heap, and pass only the pointers into it** | The same at any size | It serves only releases that keep the layout, and ccr cannot check that they do |

Most releases change code and not layout, so the last was built. The two in the middle need memory for two guests, and were weighed by reasoning alone. A changed layout still pays for the save and the load.

A heap is position-dependent, so a program with the two callbacks gets 32 MiB for its globals, and its heap's address stays when they grow. They are holes, and cost nothing.
The matcher names its layout by a hash of its headers, so that nobody has to remember to.

The new program must not be able to harm the old state, or a failure could not leave the old one serving. So it starts on an empty image with only the allocator's tables, where the old heap is mapped with no access.
It allocates above all that the old one ever used, since libc and constructors allocate before any callback. What it wrote is a patch, which is laid over the old image only after the swap has won.

## The copies

| Option | Against it |
|---|---|
| Each copy changes its size and program as it applies an entry | A witness's store whose size changes in mid-log, and a takeover that must know which program an index belongs to |
| Stage the patch on every copy, and let the swap choose | A new stored state on the witness, which every restore, backup and recovery must understand |
| **New witnesses are filled while the guest runs, and get the patch as their last entries** | The image is written to both disks again, and needs room there |

So the swap is the same as before, and no stored format changes. The heirs have a log of their own, because its end must never reach the old replicas.
The new primary takes the old one's memory. The standby comes back by its [lineage](old-images.md), which needs no second image on its host. The price is a moment with two witnesses and no standby.
A resize is the same with a patch that only moves the allocator's tables.

When the state is converted, a block is sent once it has not changed for 200 ms. Its pages' hashes are kept, and those that changed after all follow as entries. That answers upgrade.md's objection that a witness takes each block once.

## Wrong at first

- An entry carries a heartbeat, and the heirs' last one took back the announcement of the swap. In the simulator the new primary then noticed its term a second late, in 16 of 40 seeds. The swap is now announced only once all heirs hold all.
- The trial of the roots kept the guest frozen until the new program had started, so `--check` of one that hangs stopped its clients. The guest now runs again once the old program has saved.
- The heirs' log went on following a primary that had halted, so resizing a full heap broke an invariant and ended the host.

## Figures

From `bench/full-size --size 1434MiB --rate 5000`, with the whole cluster on four cores of a busy machine. Each is one run, and the pause is the client's longest wait.

| | Pause, s | The whole command, s |
|---|---|---|
| Changed code | 0.05 | 1.7 |
| A changed layout | 2.7, of which 1.6 to make the state | 5.1 |
| A resize | 0.07 | 3.0 |

At 14 GiB on 32 quiet cores a changed layout paused clients for 21.5 s, and for 19.5 once witnesses [wrote four blocks at a time](restore-speed.md#where-create---from-spends-its-time). Of that, 17.7 s made the state.
By `perf` at 1.5 GiB, the saving and the loading program are about equally busy, and 82% of each is its own code. The pipe is most of the rest. So only a guest with more threads, or one of the options above, would shorten it much.

## Faults aimed at it

Four hosts had ext4 disks of their own, which lose unsynced writes at a power cut. Each trial began an upgrade in place, a resize, a `--convert`, a switchover or a `ccr host --take-over`, on four to nine workloads at once, so that one fault met several steps.
It came at a random moment, or within milliseconds of the first new term: one or two hosts killed, a power cut of one or of all, a disk filled or wiped, a stall, a cut, etcd frozen, the guests killed, or the command killed.

Clients of a matcher and of three counters checked every reply, and `ccr verify` followed each trial. For [lineages](old-images.md), 42 trials also had guests that free memory, crash in mid-write, use fixed epochs, or have a `main`.
About 240 trials lost nothing, and all copies were equal. Where a power cut hid the outcome, the command said that it could not tell.

Two lesser faults were known, and are mended. The heirs' log began a step after its checkpoint, so an upgrade could fail with "has dropped entries". And an old program that hung in `ccr_on_save_roots` paused clients for all of a rehearsal's `--timeout`.
