# Bug 110: at 2 Mbit/s to the gateways a reply of 1 MiB never arrived

- **Found by:** a model tester of the gateway. The primary was replaced 29 times in 45 s.
- **Cause:** a gateway counted only whole frames as life. It stopped its keepalives inside a large one, and complained to the replicas.
- **Fix:** `protocol::Trickle` counts arriving bytes. Packets would not do, since a link that is cut one way goes on repeating them.
- **Test:** `LoneStream.APrimaryIsHeardWhileAFrameOfItsArrives`. A scenario was tried first, but the toy guest's output frames are too small.
- **Cost:** up to 20 system calls a second at each end of a gateway's link.
