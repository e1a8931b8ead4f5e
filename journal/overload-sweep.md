# The overload sweep

`bench/overload` offers 0.5 to 10 times a workload's capacity, with the link, a disk, a replica's core or the guest's short. Its clients stop offering once
their backlog is ten seconds of capacity, since a minute at ten times would take nine more to drain. The modest client asks one request at a time.
At first it sent ten a second, which was more than a fair share of 700 among 101, so it had a backlog of its own.

## First figures

**These settle no target.** They are single runs with steps of 3 or 4 s, on four cores of which the hypervisor took a third to two thirds. Waits at half
the capacity were already 200 ms, and one guest's capacity varied from 26 to 200 requests a second between runs. 943205bf has no figures.

Before and after [pricing input](pricing-input.md), run side by side on the same cores. Each cell is at 2 and at 10 times the capacity.

| Case | | Served a second | The modest client's longest wait, s | The longest silence in the crowd, s |
|---|---|---|---|---|
| `replica`, by address | Before | 356, 612 | 2.7, 2.0 | 1.6, 0.4 |
| | After | 464, 575 | 0.7, 0.4 | 1.5, 2.2 |
| `skewed`, through gateways | Before | 56, 60 | 1.6, 2.9 | 2.7, 3.0 |
| | After | 58, 48 | 1.2, 1.3 | 1.4, 1.3 |

After it, alone:

| Case | Served, as a part of the best | The modest client's longest wait, s | Memory, MiB |
|---|---|---|---|
| `link`, by address | 81%, 71% | 0.4, 0.6 | 17 |
| `disk`, by address | 100%, 74% | 0.7, 1.7 | 16 |
| `replica`, by address | 14%, 47% | 1.5, 0.4 | 27 |
| `skewed`, through gateways | 39%, 32% | 1.1, 0.5 | 10 |
| `many`, through gateways | 52%, 100% | 2.5, 3.0 | 10 |
| `fault`, through gateways | 100%, 78% | 0.7, 0.3 | 208, after the repair |

The death added 0.7 s to the longest silence. No run had a wrong answer, a dropped client or a failover without a fault. The low throughputs did not repeat side by side,
so they are probably the machine's. That is not shown.

## What it found

- Three mistakes in the pricing, which [its page](pricing-input.md#what-went-wrong-first) lists.
- **A greedy client's silence can grow,** as in the second row. Prices of equal clients drift apart when many turns share an answer.
- **Among 3,000 connections that each ask once,** every read is short and alone, so all pass. The queue is then as long as 3,000 requests.
- **In the model,** 300 connections with requests of 30 kB were silent for up to 3.9 s with no turns at all, since each burst is sampled in many round trips.

## Pacing that stays

`Ration` and `Turns` bound output, which a client may leave unread, and time does not show that. `StandingQueue` chooses compression, and `Contention` when a replica is late.
Neither admits input, so the new rules replace neither, and neither was switched off here. A successor's mixing may now be needless, but it alone acts after a fast primary.

## Next

Run every case for a minute on a quiet machine, beside 943205bf. `guest` has not been run, and `fault` not by address.
