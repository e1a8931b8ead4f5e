# Bug 144: output that the kernel refused ended in an orderly close

- **Found by:** a model tester of the gateway, as a lead from reading. A test that fails one `sendmsg` with `ENOBUFS` confirmed it.
- **Cause:** any error of a send dropped the backlog, and shut the socket down as after the guest's close.
- **Fix:** a connection that is still alive is reset.
- **Test:** `ClientsTest.OutputThatTheKernelRefusesEndsInAReset`.
- **Cost:** none.
