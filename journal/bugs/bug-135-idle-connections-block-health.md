# Bug 135: twelve idle connections delayed `/health` by 15 s

- **Found by:** a model tester of the gateway.
- **Cause:** CivetWeb gives each connection one of its threads.
- **Fix:** libmicrohttpd serves them from event loops, 96 at once and 32 from one address. More threads would only have moved the number.
- **Test:** `test_monitoring.py::test_idle_connections_delay_no_health_check`.
- **Cost:** machines need `libmicrohttpd12` in place of `libcivetweb1`.
