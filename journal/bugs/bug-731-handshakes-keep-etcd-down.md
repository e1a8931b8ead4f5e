# Bug 731: TLS handshakes kept etcd down after an overload had ended

- **How it showed:** with keys of 4,096 bits, 24 hosts dialled 71 times a second, against 2 before, and a host's death stopped clients for over 47 s.
- **First cause:** a request that was not sent within 2 s was abandoned with its handshake, so etcd's work on it was wasted, and the next was as slow.
- **First fix:** the handshake goes on for up to 30 s, and no other is begun at that member meanwhile. The request must not leave late, since etcd may have been restored. libcurl cannot drop a request and keep its connection, so the body is overwritten with nonsense, which gets an error. The daemons still dialled 53 times a second, and the death cost 15 s.
- **A wrong guess:** that connections were being closed and opened again. Their number only grew, from 123 to 740. A slow answer keeps its connection, so the next request dials. Each handshake then cost a signature at both ends, which made the answers slow.
- **Fix:** a process's connections share their TLS sessions, so only its first handshake with a member signs anything. libcurl does that only if asked. After any failed request the sessions are dropped, since one may be of a certificate that has expired.
- **Not chosen:** longer rests after slow handshakes. By calculation 78 pairs of process and member still fill the cores, and a failover's read would wait for a connection.

| On three crowded cores, one run each | Before | After |
|---|---|---|
| Dials a second, in the first 5 s after the overload, and the next | 58, 58 | 37, 2 |
| Cores of etcd and the daemons in those next 5 s. Before the overload they took 1.2 to 1.3 | 2.9 | 1.3 |

- **Tests:** `EtcdHandshake.*`.
