# Bug 1202: a second forced recovery preferred a copy that the first had outdone

- **Found by:** reading the planner.
- **Trigger:** the copy that force took is lost before it serves, and force is run again.
- **Cause:** copies were ranked first by the generation of their record. One that was outdone takes the new record and keeps its old entries, so it beat every longer copy that had been away. Logs of the old generation were ignored.
  A witness that had lost its record file counted as of generation 0. And if one copy was in the middle of a large epoch, all were ranked by the term that they had accepted.
- **Fix:** a copy counts as of the generation that its entries are of, and takes logs of that one too.
- **Test:** `NotarisedRecovery.Bug1202*`.
