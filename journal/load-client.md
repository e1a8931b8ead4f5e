# The load client's own cost

`ccr-load` shares a machine with what it measures, so its CPU is taken from the rack and its delays are in every figure.
All numbers here are from runs of 2 to 4 s on 32 vCPUs of AMD EPYC under Linux 6.18, while builds ran on the same machine.
They show direction only.

## Where the time goes

Against 20 unreplicated matchers at 500,000 requests a second, the client used 9.3 cores: about 18 µs a request. The guess was
that system calls were the cost, and that io_uring would batch them away. A profile at 100,000 requests a second said otherwise:

| Part | Share of the client's CPU |
|---|---|
| `send` | 69% |
| of which waking the server's thread (`sock_def_readable`) | 23% |
| of which the rest of the server's TCP receive path, which loopback runs on the sender | 23% |
| `recv` | 9% |
| sleeping and `epoll` | 10% |
| `do_syscall_64` itself | under 1% |

With 200 sessions a server, nearly every request is a segment of its own: the kernel counted 2.1 segments a request. io_uring
would run the same TCP path for each, so it was not built. Two threads that were kept saturated carried about 125,000 requests a
second each, which is 8 µs a request, at a median wait of 11 ms.

## Timed polls

The second guess was that sleeping on a timer, and not on the sockets, would save the gateway from waking the client. Two
protected matchers at 25,000 requests a second each, two runs of each setting:

| `--poll-us` | Client cores | Gateway cores | p50, ms |
|---|---|---|---|
| 0 | 0.96, 0.94 | 1.52, 1.53 | 1.15, 1.09 |
| 50 | 0.94, 0.98 | 1.48, 1.50 | 1.31, 1.28 |
| 200 | 0.90, 0.93 | 1.42, 1.42 | 1.52, 1.49 |

A thread that carries 50,000 requests a second hardly sleeps, so there was little to save. The option serves
a machine that is short of cores.

A thread for each server, in place of one for two, raised the client's CPU from 4.8 to 7.0 cores at 250,000 requests a second, and
cut the p99 of its send lag from 0.76 to 0.30 ms. The default is the cheaper one; `--threads` chooses.
Raising the client's priority, and Reno in place of BBR, changed nothing that stood out from the noise.

## Spinning

Sleeping 200 µs at a time put 0.2 to 0.4 ms of the client's own into every figure. With three cores for each server (now five) it spins, and sends
each request when it is due. The choice follows from the settings and the cores, never from the load that it sees, so that two builds
meet the same client. One run of 3 s each, on a machine that was slow that hour, in ms:

| Setting | Send lag p50, p99: sleeping | Spinning | Client cores |
|---|---|---|---|
| 4 unreplicated guests | 0.21, 0.39 | 0.019, 0.080 | 2.1, then 4.0 |
| 4 guests | 0.22, 0.76 | 0.012, 0.086 | 2.0, then 4.0 |
| 10 guests | 0.27, 1.4 | 0.013, 0.12 | 5.0, then 10.0 |

The unreplicated p50 fell from 0.36 to 0.06 ms. The price is a whole core for each server, which a host that watches the machine's load
takes for work: with ten guests of 0.3.2 the p99 went from 9.7 to 12.8 ms. `--spin no` sleeps as before.

## When cores are short

At 70,000 requests a second for each server, `send` took 48% of the client's CPU, `recv` 6%, cache misses on orders and on the heap of
expiries 13%, and FIX about 14%. So an order now fills one cache line and is fetched ahead, the heap is popped without branches, and in
a burst the client sends four times less often. Together, against twenty unreplicated guests with a burst, they took the client from
11.5 to 11.3 cores over the run, which is within the noise, and the worst p99 from 85 to 55 ms, in one run each. They were not timed one by one.
Most of the rest is the kernel's TCP for 200 sessions, which only other traffic could avoid.

## The closed loop

At first each answer was replaced by a request at once. The client then filled a core with tiny writes, so nobody could tell
whether it or the server was the limit. It now waits until half of the window is answered. The unreplicated matcher's rate stayed
between 190,000 and 260,000 a second with 4,096 in flight, and the client dropped to 72% busy while the matcher stayed at a full core.

## A planned move taken for a false failover

`bench/rack --fault freeze --tries 20` stopped after a few tries with "went from term 4 to 5 without a fault". On a second
run, the hosts' logs gave that term's cause as a switchover: the workload had moved back to a primary's host other than its
first, which was all that the check allowed. It now allows one switchover after each fault, by the cause that status reports.
So it also catches a false failover that lands on the first host, which it used to excuse.
