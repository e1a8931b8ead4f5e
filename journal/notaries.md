# Notaries

## The problem

0.4.0 acted on a record as soon as it had won its swap in etcd, and noted it on disks afterwards. So when etcd was lost or went back, ccr had to guess whether the record that it
found was the last. Bugs [8](bugs/bug-008-rolled-back-disk.md), [10](bugs/bug-010-restored-etcd-late-host.md), [168](bugs/bug-168-stale-last-record.md) and
[237](bugs/bug-237-late-witness-deleted.md) each lost confirmed replies by a wrong guess. Three of those pages end with the same argument: two runs leave the same bytes on every disk
in reach, and only one has lost replies. No cleverer guess can work, so the runs must be made to differ.

## The options

| Option | Result |
|---|---|
| More evidence: objections, digests, a roll call, a mark of restores | This was 0.4.0. It waited 4 s after each absence from etcd, and left the four bugs open. |
| The workload's own hosts sync each record first | A primary whose disk had stopped could not go on, and a test of that got no reply (bug 168). |
| Consensus among the hosts, in place of etcd | On paper only. It needs ballots and elections, which etcd already has. |
| A plain majority of notaries | Safe if etcd goes back, or one disk. With both, an exhaustive model forks, and the simulator catches it as a mutation. |
| **A majority that has not restarted, or else one more** | Chosen. The model finds no fork in 11 million states of five notaries, five swaps and two rollbacks. |

etcd still chooses. A record is sealed once a quorum of its parent's notaries has synced it, and nobody acts before. [architecture.md](../docs/architecture.md) has the rules.
The round is one class without I/O, `Sealing`, which hosts, the command and the simulator all drive.

## What it costs

Each swap takes one more round trip and one sync. The larger price is waiting: four of five notaries and both witnesses must return from a power cut.

Of 50,000 simulated seeds, a quarter have only three or four notaries, and 27% strike etcd, a disk and hosts together, often amid a swap:

| Ending | Seeds |
|---|---|
| came back unaided | 43,496 |
| plain `ccr recover`, with nothing lost | 4,824 |
| `--force`: no recorded copy had every reply | 675 |
| `--force`: too few notaries had their disks | 569 |
| `--force`: rival records had split the signatures | 158 |
| every copy was destroyed | 270 |
| a rolled-back disk was believed, with a second disk's fault or before the record had notaries | 5 |
| a reply was lost, or sealed records forked, within the promise | 0 |

The other three failed, and are the last three points below. The longest pause of a single fault was 662 ms.

## What the models had missed

They check safety alone. The simulator found no loss either, but several ways to stay down.

- **Two witnesses waited for each other for ever.** Both had accepted a term whose record they had never read, and etcd then went back. A copy asked the notaries only
  when it swapped, and these could not swap. A witness without a primary now asks at each lookup.
- **A restore every 1.5 s.** The restored primary has no log, so a witness that was a few entries behind got no more heartbeats, and invited the next restore. That was most of 83 failures in 2,000 seeds.
  It now gets them, and gives way to a witness that hears the primary.
- **The 4 s of doubt had a second job.** It let the standby go first after an outage of etcd. Without it the witness won that race, and restored from disk beside a live standby.
- **Gateways took the term of a takeover that was never sealed,** and then ignored the true primary: 7 of 60,000 seeds. They now take terms only from copies.
- **Two hosts that reached no quorum took turns at a restore,** since only the last one was avoided: 1 of 60,000.
- **A primary never tried its own disk** while another host's stalled disk kept admitting a witness.
- **A recruit may be deleted before its swap is sealed,** if etcd has forgotten that swap and the one notary that signed it is away. No rule can tell it so. It costs no reply, since the older
  copies stay until a primary serves without them, so the observer now allows it.
- One seed never had a moment with all requests answered, which its script waited for.

Two more came from reading. A successor needs a whole quorum's notes, which notaries that held a beaten rival would not give; it now tells them of the seal first. And a swap that
changed notaries without raising the floor would lose a lone witness's notes, so one function does both and no other changes the list.

An independent reading, by another model, then found what no seed had. A restore did not check that it had read as much as its witness had claimed. A slow joiner could be
recorded below the floor. And a restore that was refused stayed in memory with an entry of its own term, so that `recover` ranked it above every other copy and note.
A review of the tests found that the observer's check of a lone witness's notes could not fail, also in the run above. With it mended, 10,000 seeds pass.

## Wrong guesses

- That a half-signed swap could be ignored if its record turns out worse. Nobody can know that it is only half signed. If it leaves one witness or three notaries, and one of those disks is
  then lost in a power cut, it takes `--force`, though the older record's copies are whole.
- That a split of three against two could be decided once all five have answered. If all have restarted, one of the three may have signed the other record first, and gone back.

## Not done

A round asks for etcd's record first, and so may spend a free notary's signature on the weaker of two rivals. Reading all notaries first would have saved 2 of 175 splits, for a round trip in every swap.
