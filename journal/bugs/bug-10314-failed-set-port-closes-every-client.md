# Bug 10314: a failed `set --port` left a restored server with no way in

**Found by** a model tester.

**How it showed.** It said that the workload kept its ports, and every new client was reset.

**Cause.** The roll-back wrote a lone P as P:P, though a restored server's lone port leads to the inner one that it had served.

**Fix.** It puts back the very fields that it replaced.

**Cost.** None.

**Tests.** `test_a_restored_program_keeps_the_port_that_was_served`. The tester's script is `tests/fixed_bugs/bug_10314_failed_set_port_closes_every_client.py`.
