# Bug 10309: an upgrade changed a connection's port

**Found by** a model tester.

**How it showed.** After `set --port` had put an administrators' port first, an upgrade made `ccr_port` give that for open public connections.

**Cause.** The saver leaves out ports that equal its default, and the loader fills in its own. They got the first ports of two different specs.

**Fix.** The saver is given the loader's default. That also mends guests that are linked already.

**Cost.** None.

**Tests.** `test_a_connection_keeps_its_port_through_an_upgrade`. The tester's script is `tests/fixed_bugs/bug_10309_upgrade_changes_a_connections_port.py`.
