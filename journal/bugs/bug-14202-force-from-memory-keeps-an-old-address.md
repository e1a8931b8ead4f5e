# Bug 14202: after force, a copy in memory served its old address

**Found by** reading the fix of bug 10306, which caused it, and then by a script.

**How it showed.** A standby was frozen before `set --address`, and force later took it. The record kept the new address, the state was `protected`, and nobody answered there.

**Cause.** A copy prepares its address when it is made, from its own spec. Before, force had put that spec into the record.

**Fix.** A copy that a record makes the primary takes that record's address, if it has another.

**Cost.** None.

**Tests.** `tests/fixed_bugs/bug_14202_force_from_memory_keeps_an_old_address.py`. It takes 40 s, so it is not in the gate.
