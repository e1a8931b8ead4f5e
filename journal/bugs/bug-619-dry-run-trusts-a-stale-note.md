# Bug 619: the dry run bounded the loss by a note of any age

A tester's script kept the primary's notes from arriving for 6 s. The dry run said that the note trailed the replies by about 0.1 s, and force lost those 6 s.

With two witnesses no reply waits for a note, so nothing bounds its age. The command now says only what it knows: the copy may lack any reply since that note.
Holding replies for notes would give a bound, but would stop a workload with two sound witnesses whenever three notaries are away. Trusting the notary on the primary's host fails if that disk went back too.

`NotarisedRecovery.ANoteOfUnknownAgeBoundsNoLoss` shows it.
