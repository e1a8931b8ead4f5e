# Bug 87: an emptied secret file brought the retired secret back

- **Found by:** a model tester of the gateway.
- **Cause:** the file was read only for a handshake or a datagram, so a steady process never saw the new secret.
- **Fix:** hosts and gateways read it every 250 ms, and log each change and each fault. A process that is frozen from before the change until the file is bad still cannot
  know.
- **Test:** `test_secrets.py::test_a_bad_file_does_not_bring_a_retired_secret_back`.
- **Cost:** one thread in each daemon.

## Links that a removed secret had opened

They stayed open until each daemon restarted, so a stolen secret went on working. Now the same reading finds which secrets no file has any more, and their links neither read nor send.
A file that is there and cannot be read removes nothing, or a shortage of descriptors would end every link.

The fear was that ending all of a cluster's links at once would cost failovers or resyncs. In five changes of the secret it cost none, and a client's longest wait was 53 to 227 ms, against 34 to 62 in the step before, on a crowded machine. A backup or a resync that is under way fails, and is run again.
The test is `Security.ALinkEndsOnceNoFileHasTheSecretThatOpenedIt`.
