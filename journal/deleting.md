# What may be deleted

## The problem

On 0.3.2, five places deleted files, each by its own reasoning. `tests/system/test_keeping.py` has the steps.

| Place | Deleted | Because |
|---|---|---|
| A failed open | The only copy, after one flipped bit | A primary would fill another. After a power cut there is no primary. |
| The sweep of programs | The program, on every host | No running copy used it, as none had opened |
| A copy that ended | `witness/ID`, after opening `witness/ID.bak` | The path was made from the id in the manifest |
| An admission | A dropped witness, before its successor held a byte | The record did not name it |
| A spare | Itself, while the recorded witness lay damaged | The record named three copies |

The last was not in the first report. It shows the common fault: each took a record, or a missing one, as proof that a better copy existed.

## The options

| Delete when | Outcome |
|---|---|
| Never; an operator does | Each replaced witness leaves a whole image, so disks fill in routine work |
| After a delay | A weekend outlasts any delay, and the disk must hold every copy of that time |
| The record names another witness | Loses the last good copy when that witness is damaged, or when etcd was restored from a backup |
| That witness's host says that its copy is whole | A disk that was rolled back says so too |
| **The record's primary, in that version of the record, is releasing replies** | It has a lease from the recorded witness, which has acknowledged all that was released. Chosen. |

Each decision costs one read of etcd and one request, and nothing on a reply's path. `host::Custody` is the only code that decides. A node only says that it has no more use for its copy.

Two kinds of folder go without that proof, as they never held an epoch: a fill that the running host began and did not finish, and one with neither manifest nor record that etcd does not name.
Without the first, a fill that fails on a full disk would keep the disk full.

## What failed on the way

- The first version closed a spare, asked, and opened it again if the answer was no. Asking a host that is cut off takes 1 s, and a forced recovery in that second would have taken an older copy. A whole witness now asks while it is open.
- Opening removed drafts and the unused last segment before it had checked the copy. The test that compares a damaged folder byte for byte found it. Opening now changes nothing until its checks have passed, unless the copy is large enough to be checked in the background.

## A forced recovery

Cutting a damaged log in place is the short way, but it destroys what mending the file would have brought back, and the record would then name a copy that lacks released replies.
So the sound part becomes a new copy under a new id, which only a forced recovery can use. That needs room for a second image. A damaged image or manifest leaves no epoch: every later one rests on them.

## Programs

A program's name is its SHA-256, so any host that has it will do as a source. It is hashed on another thread before each start. A standby's guest is parked beforehand, so a failover does not wait for that.

Running each guest from a sealed copy in memory was considered and not built. It would also cover a sector that decays under a guest that is already running, but it pins each program in memory on every host.
