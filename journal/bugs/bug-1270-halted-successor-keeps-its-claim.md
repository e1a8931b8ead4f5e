# Bug 1270: a take-over whose guest halts keeps its claim

- **Found by:** a tester's script.
- **How it shows:** A guest that its timer had halted is taken over without `--cancel-timer`. `create` fails, but leaves the halted workload and its claim, so the old site cannot take it back. Nothing is lost.
- **Cause:** Only a running primary can say that it has served nobody, and a halted one has stepped down.
- **Open.** No fix has been tried.
- **Test:** `tests/open_bugs/bug_1270_halted_successor_keeps_its_claim.py`.
