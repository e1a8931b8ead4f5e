# Bug 87: an emptied secret file brought the retired secret back

- **Found by:** a model tester of the gateway.
- **Cause:** the file was read only for a handshake or a datagram, so a steady process never saw the new secret.
- **Fix:** hosts and gateways read it every 250 ms, and log each change and each fault. A process that is frozen from before the change until the file is bad still cannot
  know.
- **Test:** `test_secrets.py::test_a_bad_file_does_not_bring_a_retired_secret_back`.
- **Cost:** one thread in each daemon.
