# Bug 10504: a power cut after a resize cost the moments between

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** One witness was lost and filled anew, and `--until` refused what came before that.
- **Cause:** The era's first base came from the witness with the latest checkpoint. The power cut only supplied a new one.
- **Fix:** It comes from the oldest, as for [bug 10502](bug-10502-two-resizes-leave-moments-without-a-base.md).
- **Cost:** None.
- **Test:** `GapsSimulation`, and the script.
