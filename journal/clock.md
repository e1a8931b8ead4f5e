# The guest's clock

## The problem

`ccr_now_ns` was the highest reading of the primary's wall clock so far. One reading a day ahead stayed in the image: a
test guest was still 86,399.9 s ahead after a switchover. A repeating timer pushed the clock on by its own length, so
true time never caught up, and the matcher refused every Logon for its SendingTime.

The clock must not go back, so a wrong reading has to be stopped before the guest sees it. And it must accept a leap of a
day after a power cut, which on one host looks the same as a wrong clock.

## Options

Only the last was built. The others fail a requirement on paper.

| Option | Verdict |
|---|---|
| Limit each step to what the monotonic clock shows | Never follows a day without power, and keeps an error from the start. |
| Carry clocks in heartbeats and acknowledgements | A 0.3.2 peer closes a link on a new field. `ccr_on_start` runs before there are replicas. The work would be for each workload. |
| Publish clocks in etcd | A write for each host and round, readings as stale as a listing, and no time while etcd is down. |
| Ask etcd for the time | One more single clock. |
| Each host asks up to eight others by UDP, once a second, and takes the median | Chosen. Old hosts ignore the packets, and the cost does not grow with workloads or with the fleet. |

## Decisions within it

- **Each round stands alone.** With readings kept from earlier rounds, two hosts that were wrong in turn would be a majority.
- **A reading is an interval**, from question to answer, of at most 250 ms. The point nearest the host's own clock counts.
  So while clocks agree the result is the machine's own clock, whatever the network's delay.
- **Two clocks that differ** are common: three hosts, and one has died. The last result, carried on by the monotonic
  clock, is the third vote. After a power cut there is none, and the earlier clock counts until a third host is up.
- **One clock alone is not believed.** The guest counts on from its last reading. The exception is a host that after 10 s
  finds others alive in etcd and has never had an answer, as with UDP blocked. Its guests would otherwise lose every
  outage for good, so they get its own clock, as in 0.3.2, and it warns.
- **A clock that is ahead runs a sixteenth slow.** Standing still gives equal timestamps, and stops either the timers or,
  if they push the clock, the catching up. Timers wait for the clock, so they are then up to a fifteenth longer.
- **The offset sits in padding** of the shared control block, so guests of version 1 run unchanged. A rebuilt guest that
  finds no offset is on an old host, and takes that machine's clock once.

## Numbers

Nanoseconds of CPU for a call, best of 20 runs of 200,000, on a busy 32-vCPU virtual machine:

| | `ccr_now_ns` | `clock_gettime` in the same guest |
|---|---|---|
| Runtime version 1 | 31.2 | 27.7 |
| Runtime version 2 | 34.4 | 28.2 |

## What it does not cover

If most hosts are ahead together, guests follow them, and need 16 times the error to lose it. Hosts on one machine
share a clock and have a vote each.
