# Bug 114: input behind a TCP urgent byte was never read

- **Found by:** a model tester of the gateway.
- **Cause:** a short read was taken to have emptied the socket, but Linux also stops at the urgent mark.
- **Fix:** after `EPOLLPRI` a client is read until `EAGAIN`. The urgent byte is dropped, as by a plain server.
- **Test:** `ClientsTest.InputBehindAnUrgentByteArrives`. The tester's script happened to pass before the fix, and this test did not.
- **Cost:** one more read each time, for such a client.
