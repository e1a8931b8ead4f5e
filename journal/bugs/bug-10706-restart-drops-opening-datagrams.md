# Bug 10706: a restart dropped what the programs published as they ended and started

- **Found by:** a model tester.
- **How it showed:** of 100 datagrams that a server sent before it first waited, none arrived after `upgrade --restart`.
- **Cause:** a conversion kept only the gateways' share of its programs' output.
- **Fix:** it keeps their datagrams too, and the heir sends them after its first release, behind its predecessor's backlog. So do an upgrade, `signal` and `create --from -- PROGRAM`.
- **Cost:** up to 64 MiB during a conversion.
- **Tests:** `test_a_programs_first_and_last_datagrams_arrive`.
