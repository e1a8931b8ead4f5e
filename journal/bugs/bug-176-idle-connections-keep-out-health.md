# Bug 176: 32 idle connections from one address, or 96 from several, kept out `/health`

- **Found by:** a model tester of the clients and connectors.
- **Cause:** the fix for bug 135 had limits on connections, and an idle one kept its place for 5 s.
- **Fix:** the oldest of 32 connections is closed for a new one.
- **Test:** `test_monitoring.py::test_no_number_of_idle_connections_keeps_out_a_health_check`.
- **Cost:** a request is cut off if 32 newer connections are open before it has been answered.
