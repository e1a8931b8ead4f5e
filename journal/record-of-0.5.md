# The record of clients, checked against the promises

A model that had written none of the code made this check. The ids are those of its list of promises, and each row says what it looked at.
The program was 0.5.0 (a28c0cb3), and the scripts are in [tests/storm](../tests/storm/README.md). Sixteen runs had 689 rounds, 1,228 faults (some of them empty, or bursts of load), 1,787 commands and 1.33 million replies.
They used three or five hosts, and states of 6 to 550 MiB. Backups had up to 261 MiB. With every disk rolled back, the checker reports the loss, as it must.

## Checked

| Promises | What the record shows | Result |
|---|---|---|
| B1 B2 B4 B5 B6 S1 S3 S19 | All replies lie on one hash chain, and none goes back in real time | Held |
| S5 S8 A9 A10 A11 A12 A13 A4 C29 | That holds, and protection returns, after a wiped, full or rolled-back disk, a power cut, or a lost or restored etcd | Held, in 689 rounds |
| B3 G1 G2 C19 | The heap's checksums hold, and `verify` finds no difference | Held, in 720 `verify` runs |
| S4 A15 G3 G8 G16 C11 C15 C25 C26 C35 C36 | Connections and their ids stay, and each byte arrives once | Held |
| G5 G6 G7 G9 | The clock, the timer, feeds, dials and `ccr_on_restore` | Held |
| C6 C21 C24 R2 | A copy serves, has all that was told before, and lies on the chain | Held, in 78 restores. The chain was compared in 28 |
| C16 C17 | The build that answers is the one that the exit code says | Held, in 118 upgrades |
| G10 G12 G13 R12 | Crashes release nothing; `resize` and `--take-back` keep clients | Held, for callbacks |
| U1 U3 | The same chain and streams, for a server with threads | Held |
| U12 G13 | A request that crashes that server | **Broken:** bug 840 |
| R4 R7 | The trail has each reply | **Broken:** witnesses that restart leave a gap |
| R8 | A trail that lacks replies exits with 1 | Held |
| C31 C32 | `--force`, after a dry run that says "nothing lost" | Held, but in only 3 cases |
| B8 A1 A3 | The pause for one fault, or for one command | At most 0.16 s in 15 faults, and 0.06 s in 22 commands |
| B7 H1 A20 | `protected` names no host that is away | Held in 118 of 120 samples. The other two began as the fault did, and one of those printed 0.8 s later. The script now waits 0.1 s first |
| C1 | Exit codes | Held. Eight codes of 2 were the script's own wrong flag |

Each row checks only what it says, and not every clause of its promises. Disks were tmpfs and a power cut was SIGKILL, so a missing sync cannot show.

## Not checked

| Promises | Why not |
|---|---|
| B9-B12, A21, A22, L1-L6, L8 | They need scale, or are not seen by clients |
| S2 S6 S7 S9, A2 A5-A8 A14 A16-A19 A23, H2-H18 | Some of their faults ran, but their timing and reports were not judged |
| S10-S17, C20, C30 | No file or memory was damaged, and no recovery needed stopgap logs or gave up replies |
| L7 | `prlimit` on the daemons was refused (EPERM), so no shortage of descriptors ran |
| V1-V11 | No daemon of 0.4.0 ran |
| X1-X10, M1-M18, K1-K5, U2 U4-U11 U13, G4 G11 G14 G15 | They need other guests and requests |
| C2-C5 C7-C10 C12-C14 C18 C22 C23 C27 C28 C33 C34 C37, R1 R3 R5 R6 R9-R11 R13 R14 | Not run, or run with no check of their own |

So of the faults behind the known bugs, these did not run: lossy forced recoveries, mixed versions, damage, shortages of descriptors, wrong clocks and faults of the store.
