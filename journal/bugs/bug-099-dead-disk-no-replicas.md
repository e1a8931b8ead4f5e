# Bug 99: a primary whose disk had died could place no replica

- **Found by:** a model tester of field conditions.
- **Cause:** Each placement, and each start of a guest, read the program from that disk.
- **Fix:** A host keeps the programs in use in memory. It mends a bad file from there, and if it cannot, sends and runs the program from memory, while `ccr status` names the file.
- **Test:** `test_a_standby_whose_disk_has_died_takes_over_and_fills_new_replicas`.
- **Cost:** Each host holds each program that it uses once in memory, outside `--memory`.
