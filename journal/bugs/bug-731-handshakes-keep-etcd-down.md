# Bug 731: TLS handshakes keep etcd down after an overload has ended (open)

- **How it showed:** with keys of 4,096 bits, 24 hosts dialled 71 times a second, against 2 before, and a host's death stopped clients for over 47 s.
- **Cause:** a request that was not sent within 2 s was abandoned with its handshake, so etcd's work on it was wasted, and the next was as slow.
- **What was changed:** the handshake goes on for up to 30 s, and no other is begun at that member meanwhile. The request must not leave late, since etcd may have been restored. libcurl cannot drop a request and keep its connection, so the body is overwritten with nonsense, which gets an error.
- **That is not enough.** In one run the daemons still dialled 53 times a second in the 10 s after the overload, and the death then cost 15 s. With hosts built without optimisation it cost over 47 s.
- **Not traced:** where those dials come from. By reading, `make_room_for` still ends overdue requests with their connections, `unfinished_dials` starts afresh after each handshake however slow, and watches dial outside the pool.
- **Test:** `EtcdHandshake.ThatOutlastsItsCallIsKeptButCarriesNoRequest`, and `tests/open_bugs` shows the rest.
