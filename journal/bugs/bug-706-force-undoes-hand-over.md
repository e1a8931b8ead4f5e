# Bug 706: force restarted a workload that was handed over

A tester's script forced a recovery from a witness that had missed a hand-over. Both sites then served.

Without a quorum, force built on the stale host's record, though etcd had a later one. That also dropped archives and what `ccr set` had changed. Force now hears a quorum, and builds on the newest record that anybody has.

`NotarisedRecovery.ForceAlsoFencesALaterRecordThatOnlyEtcdHasAndKeepsWhatThatSays` shows it.
