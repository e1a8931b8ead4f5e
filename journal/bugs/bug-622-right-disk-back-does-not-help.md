# Bug 622: putting the right disk back did not end a halt for a rollback

A tester's script followed the manual after such a halt. `recover` still refused, and only force went on.

The halt stores the copy's id, which both disks have. But the refused restore also left its term on the disk that it judged. So `recover` now trusts the furthest witness again if it lacks that term and reaches the notes.
A new field in the record would have been plainer, but hosts of 0.5.0 would drop it, and so make a rival of that record.

`NotarisedRecovery.TheRightDiskEndsAHaltForARollback` shows it.
