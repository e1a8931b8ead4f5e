# fork

Redis saves by `fork`, every minute under load, and refuses all writes once a save has failed. So with its default settings it stopped working a minute after `create`.
A child must see memory as of the fork, and keep its stores to itself. Its files and its status must reach the parent.

## The options

| Option | Clients wait | Verdict |
|---|---|---|
| A real `fork` of the guest | | The image is a shared mapping, so it gives no snapshot. The sandbox would have to allow processes |
| Run the child to its end, and undo its stores | For the whole save | Not built. That is seconds in each minute, where a failover may take one. A child that waits for its parent would never end |
| Let the two take turns in one process, and swap the lines in which they differ | For each swap | Not built. The lines grow with the save: at 100,000 SETs a second, about four million in 10 s |
| A process on a private view of the image, into which the parent has each page copied before it writes | For a round trip at each first write | Not built. It also puts a check on the store path of every guest |
| **A process that copies the image while the parent runs, and then puts back what has changed** | For a walk of the free runs and the files' pages | Chosen |

The last needs nothing new on the store path. The tracker has the old contents of each written line anyway, so the layer takes them just before an epoch closes or spills.
They are kept by the line. By the page, each SET would add some 12 KiB to its epoch.

It costs memory. Linux copies only the pages that are written, and this copies all. At the fork the copy must fit in the free part of `--memory`, which a host has reserved.
Nothing holds that room afterwards, since a failed `malloc` would crash the parent. So one that fills its heap during a save has the host carry up to half as much again.
Redis with 384 MiB saved 119 MiB of data, and was refused at 139: its threads' stacks and jemalloc's spare mappings count too.

With two million keys of 100 bytes and one client that sets keys, twelve saves took 4.1 to 6.0 s, and that client's longest wait was 7 to 19 ms. Native Redis took 2.2 to 3.0 s, which is the least that the second option
would have paused for, and its own longest wait was 13 to 25 ms. A save beside fifty clients was not timed.

The guest's is slower by the copy, and because the parent looks for each 4 KiB write by a timer. Queueing writes would hide that, but one that then met a full disk would already have succeeded.

## Failovers

The first plan was to tell the parent that its child had been killed, as Linux could. But Redis then refuses writes until its next save, at least 5 s later. Clients would have seen the failover.

| So that the child goes on | Verdict |
|---|---|
| Checkpoint its memory too | It needs a second tracker, and a checkpoint at each of its calls, which come every 4 KiB |
| **Keep the snapshot and the answers to its calls, and run it again** | Chosen. It has one thread, so only `rdtsc` and `rdrand` can make it differ. Each request's hash is in the log, and a child that differs is killed before it makes any new call |

The old lines therefore go into the heap, in the epoch that changed them. A new primary does not know which it has already, and reading them all would lengthen the failover. So it may log a line again, and the first counts.

A resize still kills the child. It moves the allocator's tables in a process that tracks nothing.

## The sandbox

A guest may still make no process. One that links `fork` leaves a spawner behind before its sandbox closes. That unmaps the image and the channel, and reads one word of the guest's, which says "start" or "stop".
A child enters the guest's own filters before it reads any state. Its only descriptors are of its own image.

## Traps

- Skipping a line that is unchanged at the epoch's end looked free. But the child may have copied it between two stores.
- A fork comes in mid-epoch, when the pre-images are older than it. The lines that are open then are taken as they are.
- The log must not lie in pages that the snapshot has and the parent has freed. Each 64 bytes written there would log 72 more, until all that a `FLUSHALL` had freed was copied.
- Free pages are not given back meanwhile, since punching a hole leaves no pre-image.
- Nothing is tracked while a program starts, so `fork` fails then. That is also when daemons call it, and `create` can say so at once.
- `MADV_WIPEONFORK` had been ignored as a hint. Random generators rely on it, so it now fails, as on an old kernel.
