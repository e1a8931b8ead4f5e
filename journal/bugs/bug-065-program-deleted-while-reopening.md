# Bug 65: every host deleted the program while a full witness reopened

- **Found by:** a model tester of disks.
- **Showed:** The workload stayed `down` with a whole witness, and nothing said why.
- **Cause:** A program was kept only for running copies, and a witness that reopens is none.
- **Fix:** A program stays while etcd names it ([deleting.md](../deleting.md)). With the record lost too, the window was still open, so it now also stays while any folder on the disk needs it. Status says why a restore finds no host.
- **Test:** `test_a_program_stays_while_a_folder_that_is_not_open_needs_it` in `tests/system/test_custody.py`.
- **Cost:** A host reads its manifests before it removes a program.
