# Bug 631: in an upgrade, a constructor's dial got the id of an open connection

- **Found by:** a tester's script. One peer got the bytes of two connections.
- **Cause:** Constructors ran before the old program's connections, count of dials and clock were read.
- **Fix:** Those are read first.
- **Tests:** `test_a_new_programs_constructor_dials_with_a_new_id`.
