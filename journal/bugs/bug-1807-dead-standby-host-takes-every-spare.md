# Bug 1807: a dead standby host's standbys take every rack's spare

**Open.** No reply is lost or wrong.

Placement does not rank a rack's own workloads above borrowers, so another rack's next failover stays `unprotected`.
