# Bug 861: an installed release was refused once its build folder had moved on

- **Found by:** a tester's script. There was no way back to release 1 after release 2 was built. The fix of bug 634 caused it.
- **Cause:** The libraries at the paths of the link were compared, wherever the program lay.
- **Fix:** A change counts only for a program that is still where it was linked, or has the changed library installed beside it or in `../lib`. The installed library is known by its build id, which `strip` keeps.
- **Tests:** `test_a_program_that_its_build_has_left_behind_is_refused`.
