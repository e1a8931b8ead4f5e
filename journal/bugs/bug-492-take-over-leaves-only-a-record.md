# Bug 492: a take-over that had left only a record could not be run again

- **Found by:** `tests/ops/feature_soak`, once.
- **How it showed:** A power cut ended `create --take-over` after the record was made and before it had a witness. The workload stayed `down`, and a second try said "in this cluster has taken over already". Nothing was lost.
- **Cause:** Making the record erases the claimant's note in etcd, so that claim could not be given back.
- **Fixed:** The next take-over removes such a record, puts the note back, and goes on as after any unused claim. If it is killed between those two writes, or the record is removed by another command, the way on is still `--force`.
- **Test:** `tests/ops/test_cut_short_take_over.py`.
