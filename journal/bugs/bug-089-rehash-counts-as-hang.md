# Bug 89, in the runtime: a sound rehash counted as a hang

- **Found by:** a model tester of the shipped guests, with 2.9 million keys in a `std::unordered_map`.
- **Cause:** each time the pool of pre-images filled, every page was protected again. So nearly each scattered store faulted, or was sent as a change of its own.
- **Fix:** once an epoch has spilled its pages twice on average, they stay open with no pre-images, and go whole at its close. Instrumented stores then act as plain ones.
  The guest marks its undo log as void first, since it may not have published any change yet. That rehash now takes 4 to 5 s on a machine with three times more work than cores.
- **Not done:** a stored program of 0.3.2 keeps its runtime. Its rehash can still pass the hang limit, which closes that connection and [loses nothing](bug-057-open-epoch-destroys-copies.md).
  Excusing the time of its faults would let an endless writer run for ever.
- **Test:** `Checkpoint.ACallbackThatKeepsReturningToItsPagesStopsFaulting`, and the one after it. `RollBack.RefusesAnEpochThatLeftPagesOpenThoughItPublishedNoChange` fails if the log is not marked as void.
- **Cost:** such an epoch sends whole pages, however little of each has changed. It needs a rebuilt guest.
