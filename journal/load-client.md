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

A thread that carries 50,000 requests a second hardly sleeps, so there was little to save. The default is 0. The option stays for
a machine that is short of cores.

A thread for each server, in place of one for two, raised the client's CPU from 4.8 to 7.0 cores at 250,000 requests a second, and
cut the p99 of its send lag from 0.76 to 0.30 ms. The default is the cheaper one; `--threads` chooses.
Raising the client's priority, and Reno in place of BBR, changed nothing that stood out from the noise.

## The closed loop

At first each answer was replaced by a request at once. The client then filled a core with tiny writes, so nobody could tell
whether it or the server was the limit. It now waits until half of the window is answered. The unreplicated matcher's rate stayed
between 190,000 and 260,000 a second with 4,096 in flight, and the client dropped to 72% busy while the matcher stayed at a full core.

## A planned move taken for a false failover

`bench/rack --fault freeze --tries 20` stopped after a few tries with "went from term 4 to 5 without a fault". On a second
run, the hosts' logs gave that term's cause as a switchover: the workload had moved back to a primary's host other than its
first, which was all that the check allowed. It now allows one switchover after each fault, by the cause that status reports.
So it also catches a false failover that lands on the first host, which it used to excuse.
