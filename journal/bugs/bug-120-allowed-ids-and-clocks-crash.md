# Bug 120: `getppid` and `times`, which the manual allows, ended the guest

**Found by** a model tester who followed leads from the code.

**Cause.** The sandbox listed only some of the calls for ids and clocks.

**Fix.** It also allows `getppid`, `getpgrp`, `getpgid`, `getsid`, `getresuid`, `getresgid`, `getgroups`, `times` and `getrusage`. Answers that go to protected pages pass through the stack. It needs a rebuilt guest.

**Test.** `Sandbox.IdsAndProcessTimesAreAllowed`.

**Cost.** None.
