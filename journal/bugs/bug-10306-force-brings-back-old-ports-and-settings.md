# Bug 10306: force brought back old ports and settings

**Found by** a model tester.

**How it showed.** A forced recovery from a copy older than a resize undid every `set`, and took another workload's port.

**Cause.** The forced record took the copy's whole spec if its image differed.

**Fix.** It takes only the image's fields: the program, its arguments, memory, CPU features and kind of streams. It is written together with its claims, after void ones are cleared.

**Cost.** None.

**Tests.** `NotarisedRecovery.ForceTakesOnlyTheImageOfAnOldCopy`. The tester's script is `tests/fixed_bugs/bug_10306_force_brings_back_old_ports_and_settings.py`.
