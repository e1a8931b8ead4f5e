# What a forced recovery takes, and what it leaves

## The problem

The black-box `rolled-back-unseen-bridge-primary` lost 112 replies that two disks held. A stale bridge was handed back, and the workload halted, rightly. The handback had taken the bridge out of the record,
and a bridge with no name was closed. So `ccr recover --force` saw neither the original, once that was put back, nor the mirror. Both were deleted as soon as a new witness worked.

## Finding every bridge

| Option | Why not |
|---|---|
| Keep the bridge in the record until the restore is vetted | A late host can halt the workload after that, and a mirror has no name at all |
| Report closed bridges from their files | Each would be read whole once more, and be out of sight meanwhile |
| **A bridge stays open until it would be deleted, as a witness does** | Chosen. It reports the entry that it follows, and `recover` pairs it with any whole witness that reaches that entry. |

A witness of a later term beats an older bridge, unless it is the lapsed or the distrusted one, whose term proves nothing. `recover` compares only positions. The handback checks the histories,
and if they differ a second `--force` passes that bridge over. A bridge on a host of 0.3.2 counts only if the record names it.

## Keeping what it could not see

A folder that was absent or damaged at the time may hold later replies than the one that was taken.

| Option | Why not |
|---|---|
| Record where the recovery forked, and delete what is behind that | After a rollback, terms and indexes no longer order the copies, and a damaged folder has no position |
| Keep every copy from before a forced recovery | Each recovery would leave images that were seen to be worse |
| Keep a folder that was out of touch with etcd when the generation rose | Built first. It still deleted two kinds: a folder with no readable `record`, and one whose host reached etcd but did not answer the command. |
| Have the command tell each copy that it was compared | The copy may read the new record first, and a restart forgets it |
| **List in the record the copies that the recovery found to be behind, and keep every other** | Chosen. Deleting now needs proof, so whatever is lost errs towards keeping. A host of 0.3.2 drops the list, which is no fork. |

A folder that is not listed never saves the new record, so its own `record` file marks it, across restarts too. One with no readable `record` counts as older than every recovery,
unless the running host saw it named since. The list holds for one generation only: a second recovery ranks a copy that the first one missed as old, whatever it holds.
A copy whose disk had failed is not listed, nor a lapsed witness without its bridge, nor a bridge that leads further than the copy that was taken.

A kept folder may also be older, and then costs disk until an operator removes it. Its history cannot be joined to the new one, so ccr only keeps it.
A standby's or a primary's memory is not kept in this way, since some disk holds each reply.
