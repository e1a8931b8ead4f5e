# Bug 125: crashes kept a dead gateway's sessions open

- **Found by:** a model tester of leads.
- **Cause:** each term gave every gateway a fresh 5 s.
- **Fix:** a restart in place inherits each gateway's silence. A takeover on another host does not, since the gateway may reach that one.
- **Test:** the scenario `Crashes.KeepNoDeadGatewayAlive`.
- **Cost:** none.
