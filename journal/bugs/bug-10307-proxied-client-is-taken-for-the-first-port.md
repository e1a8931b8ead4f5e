# Bug 10307: a balancer's client was taken for one of the first port

**Found by** a model tester.

**How it showed.** Its port closed before its PROXY header came, and the guest was told that it had dialled the administrators' port.

**Cause.** A port that the record lacked gave an empty mapping, which also stood for a lone `--port`.

**Fix.** A lone port has a mapping of its own, and such a client is reset. See [Whose port it is](../whose-port-it-is.md).

**Cost.** A client whose port closes in that moment is reset, and not kept.

**Tests.** `PortsTest.AProxysClientIsResetIfItsPortClosesBeforeItsHeader`. The tester's script is `tests/fixed_bugs/bug_10307_proxied_client_is_taken_for_the_first_port.py`.
