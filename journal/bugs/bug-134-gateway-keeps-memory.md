# Bug 134: a gateway kept 2.3 GiB after its slow clients had left

- **Found by:** a model tester of the gateway.
- **Cause:** each workload's thread kept its peak in its own arena.
- **Fix:** the gateway's loop trims the heap every 10 s, as a host's does.
- **Test:** `test_gateways.py::test_memory_is_returned_once_slow_clients_have_left`.
- **Cost:** none. The bound on backlogs is still one for each workload.
