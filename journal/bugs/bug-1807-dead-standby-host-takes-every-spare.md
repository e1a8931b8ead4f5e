# Bug 1807: a dead standby host's standbys take every rack's spare

**Fixed.** No reply was lost or wrong.

Placement did not rank a rack's own workloads above borrowers, so another rack's next failover stayed `unprotected`.

A host now publishes how much of its memory other racks' standbys hold. That counts as free for its own rack's standbys, and it evicts the borrowers for them (R15). So placement, moves back, `drain` and `status` all see the same room.
To keep each rack's last spare from borrowers would have needed no eviction, but leaves workloads unprotected beside an empty host.
