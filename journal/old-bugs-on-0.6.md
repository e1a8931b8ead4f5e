# The scripts of earlier bugs, on 0.6.0

## The problem

Testers of earlier releases left 281 scripts, each with the trigger of one bug: 37 for those that were open at 59e814cd, and 244 for those fixed before it. They are not in this repository.
A model that had written none of the code ran them all, and traced each that did not pass. Where a new rule broke a script's set-up, it changed a copy so that the same fault is still looked for.

**None showed a fault of ccr.** The scripts ran on four cores of a busy machine, up to fourteen at once.

| On 84052eb3 | Scripts |
|---|---|
| Pass as they are | 257 |
| Pass as they are, but only with fewer scripts beside them | 7 |
| Pass once their set-up follows a new rule | 16 |
| Show a case [where no fix exists](where-no-fix-exists.md) | 1 |

## Those that did not pass as they are

| Script | Why | The copy, which passes |
|---|---|---|
| `disk-dry-run-promises-no-loss`, `disk-long-stopgap-cannot-be-recovered` | The only host with a second disk is away, so replies wait | Each host has a disk |
| `disk-slow-restore-never-ends`, `disk-full-witness-loses-program`, `disk-old-copy-deleted-despite-room`, `record-restore-waits-on-stalled-spare` | The hosts that can take a witness have too few disks for `protected` | Each has a disk |
| `disk-restarted-hosts-forget-the-other-disk` | Two disks are `unprotected` | It waits for two witnesses instead |
| `guest-getenv-crashes-after-failover`, `guest-library-constructors-run-late`, `guest-small-silent-differences`, `guest-sorted-sections-break-exceptions`, `guest-wrapped-malloc-cannot-start` | The server listens on 7000, behind a lone `--port` | `--port P:7000` |
| `guest-meson-leaves-old-code-inside` | The same. And Meson does not link again, so the program itself keeps the old code | `upgrade --restart --force` refuses that program, and names the library |
| `guest-upgrade-loses-the-exception-pool` | It allocates the heap's last 64th, which is now kept for the next program | It leaves 256 KiB more |
| `user-own-pid-file-blocks-restart` | `signal KILL` needs `--force`, as does the restart after it | It gives that |
| `fleet-lost-rack-loses-its-workloads` | It lacks `--survive rack` | Three racks, that setting, and gateways without `--rack`. It also checks that each confirmed count is kept |
| `fix-order-passes-a-close-at-another-gateway` | The rest of bug 672 | None: one bid of two traded |

Seven failed in the crowd, and passed when run in turn, with at most two others beside them:

| Script | In the crowd | Then |
|---|---|---|
| `disk-free-during-fill` | No answer in 10 s | Every fill was exact |
| `fix-kv-growth-crashes` | 1.6 million keys in 55 s | 3 million in 8 s |
| `guest-resize-in-place-copies-all-globals` | A pause of 1.2 s, in a run of 356 s | A run of 15 s |
| `known-42-failover-in-a-large-epoch` | `create` took over 40 s | The state is `unprotected`, and the failover adds 1.5 s, which is open bug 42 |
| `leads-crashes-cancel-resync` | The same | A run of 12 s |
| `known-handshakes-keep-etcd-down` | etcd did not answer in the set-up | The longest wait was 0.1 s |
| `stress-large-report-shows-all-down` | etcd lost its leader | A run of 33 s |

`fleet-missing-standby-polls-the-whole-fleet` passed in the crowd, but a client waited 19.5 s. Run again, the longest wait was 0.1 s.

## Passes that proved nothing

A script looks for one wrong outcome, so a new refusal or wait passes it before its trigger acts. The logs of the passes were searched for refusals and for `holding`. A script that logs nothing could still hide one.

| Script | Why it was empty | The copy, which passes |
|---|---|---|
| `field-restart-keeps-removed-files`, `user-clients-reach-the-admin-port` | The restart was refused, since the program had written no file | `--force` |
| `field-torn-epoch-resumed`, `field-spill-unchecked` | The disk that fails was the only second one, so no reply came | Each host has a disk, and every reply is right |

`field-seaweedfs-hides-claims` ran on SeaweedFS 4.18, where the old site stops and the new one serves. `field-s3-race-breaks-twin-archivers` passes on 4.18. On 4.09 the archiver exits with 1 and says that the store ignores `If-None-Match` on writes that overlap.
The two scripts of old programs' restarts pass with both builds of 0.5.0.

## After the last changes

On 19d20663, 134 scripts ran again, as changed above: all of losses and wrong answers, and those of guests, servers, disks, recovery and archives. 132 passed.
`disk-old-copy-deleted-despite-room` and `release-failed-open-deletes-second-copy` leave no room for a new witness on purpose, which [is no longer `protected`](bugs/bug-6306-protected-without-room-for-a-witness.md). They pass once they wait for that reason.

On 55ad92ed, the 17 of losses and wrong answers and seven of disks ran once more, and all passed.

## The other checks before a release

| Check | Build | Result |
|---|---|---|
| `tests/storm` | 84052eb3 | 38 rounds, 72 faults, 77,447 replies: no promise broke |
| `tests/storm --server --seconds 150` | 55ad92ed | 25 rounds, 45 faults: no promise broke |
| `tests/record --seconds 480` | 84052eb3 | 35 rounds, 134,733 confirmed replies: no promise broke |
| `tests/ops/archive_soak 20` | 84052eb3 | All held |
| `tests/ops/feature_soak` | 19d20663 | All held, with faults in 69 jobs and 34,432 replies |

Two faults were in the harnesses, and are mended. The record's `old_world` could start a host twice and keep the id of the process that exited, so that the other outlived every kill. And `feature_soak` no longer started, since the black box's lab had gained an option.

**The record's fault "no descriptors" was left out.** It needs `CAP_SYS_RESOURCE`, which this machine's root lacks. A run that drew it ended there, after 14 rounds. Its verdict fails only for six connections that closed as the harness ended the cluster.

## Seen on the way

While a guest waits in mid-epoch for a second disk, `ccr status` gives that reason, but also says that input waits "for the guest: one callback is taking long". It seems to count the guest as busy.
