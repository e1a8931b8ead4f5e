# Holes in an archive

## The problem

The lag promised that all older moments can be restored, and looked only at the last one. Testers lost moments in four ways (bugs 10501 to 10504), and each time `status --check` passed.
The log is one chain of numbered objects, which is what makes a claim atomic. So an archiver that lacked some log could only wait, storing nothing, or skip it for good.

## Options

They were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Wait for the absent hosts without a limit | The newest replies are what a lost site needs, and the witnesses' disks fill. A retired host is absent for ever |
| Append the missing stretch to the log later | The log's last moment would go back, and 0.6.0 would restore that |
| Patch objects that join the two runs | A restore would span three chains, and a resize within the gap needs a base anyway |
| **An archive of its own in a subfolder** | One more base, and some log twice |

The last needs no new reader or writer: a `Shipper` fills it, and a `Retrieval` reads it. 0.6.0 ignores it.

## The rules

- Holes are found from the objects alone, so a restart or a twin changes nothing.
- Each question to a host has three answers. A hole is given up only if all say no, or by `--accept-gap`. Either leaves a verdict in the store.
- While one is open, the archiver reports no progress to the hosts. That keeps replaced witnesses, also on 0.6.0, and makes `delete` and a hand-over wait.
- A witness has two holds for each archive. One hold at the era's start would lapse during a long base, and take the log's with it.
- The image's hold begins only at an era's first moment. Before that a witness on a short disk may need a merge to take any entry, and the base would wait for that entry.
- 0.6.0's holes are named, and never sought. Otherwise one retired host would stop the lag of every old archive at the upgrade.

## The simulator

`tests/archive/gaps_sim_test.cpp` runs the real `Sources`, `Shipper`, `Mender`, `Progress` and readers against made-up hosts and a store that fails. Within 64 seeds it found [one old bug](bugs/bug-14301-empty-witness-stamps-an-old-moment-with-now.md), and four of the new code:

- A stretch's image got a moment that it never had.
- A run with no moment, between two gaps, hid the first one's stretch. The restore gave an older moment with no error.
- A stretch that was finished before its run had a base passed for cover of that base's first moments.
- The trail named a gap behind a stretch that went on past its end.

It has no preludes, failovers or forced recoveries, and does not run the archiver's threads.

## What is left

A prelude is only in its host's memory. If every witness is replaced at once, and that host restarts before an archiver has read it, a few entries are on no disk. That gap is named.
