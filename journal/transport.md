# The transport: epoll and OpenSSL, used directly

A request and its reply cross three links, each both ways: to the primary and its two replicas. A resync sends
gigabytes through one. All are encrypted. So the transport had to cost little for each small message, and
little for each byte.

## Who owns the socket

OpenSSL normally reads and writes the socket itself: one `write` for each 16 KiB record, and two `read`s
for each, or one with read-ahead. `net::Connection` gives it two memory queues instead, and makes one
`send` for each flush and one `recv` for each wake-up. That costs one more copy each way.

`experiments/socket_tls` runs all three between two threads on loopback. Each frame is answered by an empty
one, and CPU is both threads'. These are the ranges of three runs, on 32 vCPUs of AMD EPYC that were busy
with other work (load average 16), so only the ratios mean much.

| Load | Measure | Queues (shipped) | Socket | Socket, read-ahead |
|---|---|---|---|---|
| 2 KiB, one in flight | round trip, µs | 106–115 | 105–115 | 97–103 |
| | CPU, µs | 83–86 | 84–90 | 78–83 |
| 128 KiB, one in flight | round trip, µs | 210–259 | 191–239 | 203–225 |
| | CPU, µs | 199–244 | 254–319 | 273–304 |
| 256 KiB, eight in flight | GB/s | 1.29–1.93 | 0.97–1.41 | 1.05–1.26 |
| | CPU, µs | 231–364 | 331–488 | 364–445 |

The guess was that saving system calls would speed up small messages. It did not: the two wake-ups of a
round trip hide it, and read-ahead was a little faster. For one large frame the socket is 6 to 9% quicker
too, probably because the receiver decrypts the first record while the sender encrypts the rest. The queues
win on CPU, by about a quarter for large frames, and on bulk rate, by a third. A standby's CPU is shared by
a whole rack, so they stay. Read-ahead also has a trap, which hung the experiment at first: a frame that
arrives with the handshake sits inside OpenSSL, where epoll cannot see it.

One link did not reach the 2 GB/s that was hoped for, and under heavier load it fell to 1.06. A profile puts
the time in the kernel (46%) and in libcrypto (44%; `openssl speed` gives AES-128-GCM 4.6 GB/s here), with
memory copies under 5%. A faster resync needs more links, not fewer copies.

Asio was not built or measured. The protocol wants to run once after each batch of events and flush once
after that, which is what `Loop::run_once` is.

## Changing the secret

OpenSSL offers one external key in a handshake. Trying a second after a failure would double the dial time
just when a failover needs it. So a dialer never falls back: acceptors take three files, and the operator
widens what is accepted before changing what is dialed. The files are read at each handshake, which needs no
thread, no signal and no waiting between steps.

## What OpenSSL needed

- `SSL_VERIFY_PEER` on the acceptor broke every handshake with "session id context uninitialized", since an
  external key counts as a resumed session. Only dialers set it. An acceptor has no certificate, so it
  cannot finish without the key, and both ends check that the key was used.
- `SSL_want_read` stayed true after a fatal alert, which turned "wrong secret" into "the peer closed".
  `SSL_get_error` is right.
- AES-GCM is good for about 24 million records under one key, which is three hours at 2,000 a second.
  Links count records and change the key after 65,536, often enough for a unit test to cross a change.

## The gateway's sockets

Client sockets are edge-triggered and wait in a line of the gateway's own. Pausing for back-pressure then
costs no `epoll_ctl`, and turns are fair. A backlog is a list of chunks: one buffer that doubles would stop
all of a workload's clients while hundreds of megabytes were copied for the one that does not read.

Against an echoing primary that answers every batch at once, with 200 connections and 180-byte requests at
25,000 a second, a workload's thread used 29 µs a request when they came evenly, and 17.5 µs when they came
25 at a time. Idle, it used 0.1% of a core. That was one run, on the same busy machine.
