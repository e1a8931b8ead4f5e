# Bug 470: a host read all its stopgap logs before it listened

A reader of the code saw that those logs may fill half of a disk. A tester's script then made clients wait 60 s after a power cut, for a notary whose host was reading 248 MiB that nothing needed.

A host now only lists the files at its start, and reads them in the background. Until then they count against the logs' room, are no blanks, and `ccr recover` waits for them unless it has a safe way without.

`test_a_host_serves_before_it_has_read_its_logs` and `StopgapLogs.ThoseThatAreNotReadYetAreNoBlanks` show it.
