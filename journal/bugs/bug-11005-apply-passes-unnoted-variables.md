# Bug 11005: `apply` passed variables that it could not compare

**Fixed.** A model tester found it in 0.6.0.

After etcd's loss and `recover --all`, the fleet's file got a new password. `apply` exited with 0, and the server kept the old one.

Without a note, a workload that this command's flags could not upgrade was only warned of. Now what is not known counts as changed, whatever the flags.

0.6.0 wrote no note for a workload with no files and no variables. To call all those unknown would have demanded a restart of each after the upgrade, which a cache can never have without force. So a missing note still means "none", and `recover` writes `unknown` before it puts back a lost record of a program with a `main`. Thus a variable that the file has withdrawn altogether is noticed too.

`Fleet.WhatIsNotKnownCountsAsChanged` shows it.
