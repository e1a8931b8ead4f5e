# Replacing a gateway's process

A restart reset every session, so a gateway could be patched only when its traders had left.

| Question | Chosen | Against |
|---|---|---|
| How | A second process gets the sockets | `exec` in place, or systemd's store of descriptors: nothing is left to go on if the new program fails |
| Who owns the sockets | Whoever reads one eventfd | With a closing message, one side is in doubt when the other dies or hangs between sending and acting |
| In what unit | All workloads at once | One by one pauses less, but a failure halfway leaves two half gateways |
| Links to primaries | Dialed again | TLS state cannot be moved, and a Hello already resumes both streams |
| The meeting place | An abstract socket, named by the random id in etcd | A path needs a folder that the unit may write. A fixed name can be taken by another user, or by another cluster's gateway |
| `systemctl reload` | It runs the new process, which detaches and sends `MAINPID` | A signal to the old one cannot report a failure |

The reload is tested with the unit's flags and a stand-in for systemd's socket, not under systemd itself.

`bench/handover --data /dev/shm` puts four matchers at 100,000 requests a second and 800 sessions behind one gateway, on 32 cores. The longest wait around
four handovers was 34, 43, 57 and 62 ms, against 24 to 53 ms in the second before each. With ten matchers at 25,000 and 2,000 sessions it was 68 ms.
Unsent output is copied once during the pause, so clients that are far behind lengthen it.

## Clients that vanish

Keepalive is off while output is unacknowledged, so TCP gave up only after 940 s. `TCP_USER_TIMEOUT` would also end a live client whose window stays shut for a minute,
which is allowed up to the limit on unread output. So the gateway looks at each socket's `TCP_INFO` about once a minute.
