# Tests that failed on a busy machine, and the time of `.ci/run`

`.ci/run` failed in `directory_test` under ThreadSanitizer, beside compilers and linters, and its output did not show which case. Its first phase took 1,015 s on 32 cores,
and the cluster stages take about 490 s more.

## The failure

Eight copies of that program shared four cores with four busy loops. `TlsChecksBothEnds` failed in all, with "no answer within 2s" where it wants the certificate named.
Without `--etcd-ca`, curl parsed the system's bundle for each connection: 37 ms in a release build, and many times that under the sanitizer. The call needed six connections,
because it named a refusal only once every member had refused.

| Authorities from | Passed |
|---|---|
| The bundle and the folder, as curl does by default | 0 of 8 |
| The bundle alone, which curl parses once for each session, and with one refusal enough | 4 of 8 |
| The folder alone, which is read one certificate at a time, and with one refusal enough | 16 of 16 |

Debian fills the folder and the bundle from the same certificates. A race was the first guess, but ThreadSanitizer reported none.

## The same kind

- C++ tests drew ports, checked them and left some unbound. They now claim a block, as the Python tests do.
- etcd elects after 150 ms, and synced to a disk that compilers wrote to. The unit tests' own etcd no longer syncs. That of `ccr up` does.
- The product has deadlines of 0.5 to 3 s that no test can stretch. Tests that meet them now run once the builds have ended. A lower priority for compilers would have saved
  about a minute, but does nothing about the disk.
- GoogleTest's listing of cases had CMake's default limit of 5 s.
- With each case in a process of its own, two cases of `HugePagesTest` showed that they needed an earlier one.

## The time

| Change | Gain |
|---|---|
| clang-tidy 22, which skips system headers. It keeps every check of 19 | 10.5 s of CPU for 33 s, on `tests/directory/api_test.cpp` |
| Mutations compile only the objects that read the changed file, and link the rest from `build/release` | All 63 take 1,870 s of CPU. Three trees used to be built, and each bug undone by a second compile |
| The scenarios run in sixteen parts, and with one seed under ThreadSanitizer, since they have one thread | With ten seeds, each of eight parts took over 600 s there, against 35 to 60 s in a release build |
| One test for each case, and lint at the lowest priority from the start | No core waits for a long program. Lint used to start after the unit tests |

Left alone: `-g0` saves about a tenth of a compile, but reports would lose their lines. Experiments and benchmarks that no sanitizer runs are under 5% of the files.
A mutation could name the seed that catches it, which would save 80,000 seeds until the next change to the simulator.

## At 38 minutes

| Stages, in turn | s |
|---|---|
| The builds: release, ThreadSanitizer, AddressSanitizer and fuzzers, beside lint, mutations and computing tests | 147, 276, 536, 91 |
| What is left of the last computing tests, whose longest part takes 214 s | About 165 |
| Tests with deadlines. Those of the other two presets end by 150 s | 245 |
| Clusters: system; benchmarks and operations; open bugs | 412, 176, 37 |
| Clusters under the two sanitizers | 82, 117 |

The aim is 30 minutes. These would bring it nearer, and none has been made:

| Change | Expected gain |
|---|---|
| `-O1` for the tests' own sources under sanitizers | About 2 minutes. With AddressSanitizer, `store_test.cpp` took 29 s of CPU for 47, and `metronome_test.cpp` 11 for 17. The linker may then pick slower copies of templates, so begin with the `computing` tests |
| Shorter parts of the scenarios, or more of them at once | Up to a minute, since sixteen parts leave half the cores idle at the end |
| More of ThreadSanitizer's tests at once, when the other presets have ended | Up to a minute |

## A gate of twenty minutes

At 49 minutes, a failure left no time to mend it. `.ci/run` is now the linters and `scripts/test`, and `.ci/run deep` has the sanitizers, fuzzers, mutations and open bugs. The price is that a data race can stay on main for a day.

| Part, on 32 cores | s, after the split | What was done then |
|---|---|---|
| The release build | 240 | |
| clang-tidy, by itself. In the gate it shares the cores with the build | 177 | |
| Unit tests | 204 | `simulation` took 126 s and began last, since CTest knows no costs in a fresh folder. It now begins first, with four jobs and the same seeds |
| `tests/system` | 474 | Nothing: more workers would thin each test's load |
| `tests/ops` and `tests/bench` | 254 | Twelve workers for eight. All had passed with six workers on six cores, beside a load of 100 |

- All of `cli_test` ran one case at a time, though only the six that run `ccr up` need that. Its three files with an etcd alone took 194 s so, on a busy machine.
- The witness's tests have deadlines, and so no longer run beside compilers.
- The fuzzers stop after a count of inputs, about one and a half times what each tried in 12 s on a busy machine.
- Unity builds and precompiled headers were not tried here. They are the next step, when the tests have grown: the build and clang-tidy together are a third of the gate.

## Precompiled headers

They were tried on three files of the hosts' code, with the standard library, fmt, spdlog and JSON precompiled. Each took 15 to 22% less time: 3.2 s for 3.7, 15 for 19, and 17 for 20.
Most of the parsing is of ccr's own headers and of the templates that they instantiate. That is a minute of the gate at best, for three files of 130 MB and a list of folders to keep, so they were left out.

## The deep checks of 0.6.0

`.ci/run deep` was not run in one piece. Beside other tests it got under a fifth of the cores, and its first sanitizer's build took 46 minutes. So its stages ran one by one, several of them side by side.

| Stage | Commit | Outcome |
|---|---|---|
| ASan with UBSan, TSan and the fuzzers: unit tests, the simulator and clusters | The sources of 681b2020 | All passed |
| The open bugs | The same | Each failed as expected, and each control passed |
| All 268 mutations | 84052eb3 | One was not caught: no peer of the TCP model ever missed its last ACK. A new scenario catches it |
| The twelve mutations of files that changed later | The sources of 681b2020 | All caught |

## A machine whose CPU is stolen

The gate failed 27 tests that pass on a quiet machine, with 37% of the CPU stolen. `tests/ops` and `tests/bench` took 19.5 minutes for 3.3, at a load of 130.
With all 32 cores busy, the same machine then lost 45 to 65% of them for most of an hour, and so had 11 to 18. Its hosts' threads stalled for 150 ms on average when they logged a stall, and up to 5.6 s. A primary is replaced after 200.

Why six times as long, for a third of the cores? That is inferred, not measured: a cluster burns CPU for as long as it lives, whether or not its test gets on, so twelve slow tests leave each other ever less.

| A cluster of `ccr up` with one idle workload | Cores | Wake-ups a second |
|---|---|---|
| Four hosts, two gateways and a notary | 0.2 | 1,100 |
| Three members of etcd, with heartbeats of 20 ms and elections after 150 | 0.29 to 0.33 | 4,400 |
| The same at 100 and 600 ms, **which `tests/ops` now uses** | 0.14 to 0.20 | 2,700 |
| At 20 and 150 ms, with `GOMAXPROCS=1`. Not used: an election still failed a plain `ccr status` | 0.19 | 2,800 |

`tests/system` keeps the short elections, since it times them. Eleven modules also installed 156 MB each, in each worker that ran them, and never removed it. They now share one installation.

### Fewer tests at once

| Option | Verdict |
|---|---|
| Running a failed test again | It hides races |
| Always fewer workers | The gate would take an hour on a quiet machine |
| Holding tests back by the load or by `/proc/pressure` | A quiet gate raises both itself |
| Holding tests back while CPU is stolen, each for a bounded time | Either the bound is too short for a bad minute, or a bad hour overruns CI's limit |
| **The same, but none beyond its place in an even schedule** | Chosen (`tests/stolen_cpu.py`). Calm minutes save up time, and the last test starts 70 minutes into the gate at the latest |

If 40% is stolen when they begin, the unit tests with deadlines run after those that compute, and seven at a time for sixteen.

This rests on a guess that was not measured, for want of an idle machine: that less is stolen from a machine that asks for less. If that is wrong, it only sits out bad minutes and shortens the run queues.
Beside other work, with 55% stolen and a load near 100, four workers passed 139 of 142 tests of `tests/ops` and `tests/bench`. So a gate in which steal stays that high will still fail.

### The failures

| Test | Cause | Mend |
|---|---|---|
| At least four in `create` | etcd elected for over 2 s, and the command undid its work | [Bug 16000](bugs/bug-16000-a-slow-election-undid-a-create.md) |
| `the_scrub_replaces_damaged_witnesses` | The witness with a damaged record opened again before its replacement was filled, as it may | It accepts that, once the record is rewritten |
| `a_small_fleet_survives_a_primary` | The load had 3 s to log on. On another day, 8 ms of lag in the other rack broke a report's 99.9% | It has 13 s, and that report names the fault too |
| `a_backup_that_was_overtaken` | The witness hung up on the stopped backup | It then checks the file, and stops another |
| `a_dead_gateways_fatal_closes` | 220 crashes had 60 s. Its bounds also assumed one primary | Each ten have 60 s, and the bounds are for each host |
| `the_loss_of_both_witnesses_hosts` | It read the trail in the second before the archiver filled a gap | It waits for a whole trail |
| `replicas_that_share_a_failed_check`, `apply_gives_a_fleet_new_credentials`, `a_restart_notices_a_save`, `no_store_escapes` | A primary got no core for 250 ms, and was replaced, as it should be | None. Most tests assume that only their own faults happen |
| `the_log_outlives_the_primary`, `clients_outlast_takeovers` | A switchover waits 2 s for a slow witness, and a gateway's take-over may pause for 400 ms | None |

The causes of the others are unknown, since the summary names only ten. Most of them failed in the six minutes with the longest stalls.
