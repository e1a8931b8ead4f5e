# Bug 452: no way to the state once every host had lost a CPU feature

- **Found by:** hiding RDRAND from all hosts, as an update of firmware can.
- **Cause:** a workload needed all 29 features that its first primary had, and so did its backups. No message named the feature, and `recover` waited five minutes for a restore that no host would take.
- **Fix:** `create` and `upgrade` search the program's code for the opcodes of 13 features, and drop those that it lacks. `--without-cpu` waives any other, in `set` and in `create`. Refusals name the features.
- **Why no disassembler:** one that follows instruction boundaries can be led astray by data among the code, and would then miss a use. A search at every offset can only find too much. Neither could rule out AVX2 or AVX-512, which every static libc has.
- **Programs with a `main`:** their threads can stop inside libc's variants, with AVX-512 registers saved. One that waived those features looked `protected`, and died of `SIGILL` after a failover. It may now waive them only while it is down, or from a backup.
- **Tests:** `CpuScan`, `test_a_running_program_keeps_libcs_cpu_features`, and `test_the_state_outlasts_a_feature_that_every_host_loses`.
