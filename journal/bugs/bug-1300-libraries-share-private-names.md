# Bug 1300: in a guest, one library called another's private function

- **Found by:** a model tester's script. The program answered `fee 20 tax 190`, and its workload `fee 20 tax 20`.
- **Cause:** Archives share all their names, hidden or not. When the whole archives clashed, the driver linked only the parts in use, and the first definition served everybody.
- **Fix:** The guest gets a copy of each archive in which every name that the `.so` does not export has a suffix. A name stays if another archive needs it, as `libssl.a` does some of `libcrypto.a`. `objcopy` cannot change a thin archive or one of LTO, so a clash beside one is refused. Refusing every clash would have stopped programs that only bundle the same helper twice.
- **Tests:** `test_a_librarys_private_names_stay_its_own`.
