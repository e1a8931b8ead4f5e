# Bug 823: `delete` could call a workload stopped that was not fenced

Found by comparing it with force's fence. It took any majority of notaries for enough, though one may have restarted. And for a record without a primary it awaited no copy at all.

It now counts by the quorums' table, and needs the same copies as force. `HostsWord.DeleteAwaitsAReplicaOfARecordWithoutAPrimary` shows it.
