# Bug 731: TLS handshakes kept etcd down after an overload had ended

- **How it showed:** with keys of 4,096 bits, 24 hosts dialled 71 times a second, against 2 before, and a host's death stopped clients for over 47 s.
- **Cause:** a request that was not sent within 2 s was abandoned with its handshake, so etcd's work on it was wasted, and the next was as slow.
- **Fix:** the handshake goes on for up to 30 s, and no other is begun at that member meanwhile. The request must not leave late, since etcd may have been restored. libcurl cannot drop a request and keep its connection, so the body is overwritten with nonsense, which gets an error.
- **Test:** `EtcdHandshake.ThatOutlastsItsCallIsKeptButCarriesNoRequest`.
