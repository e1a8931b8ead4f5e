# Bug 1270: a take-over whose guest halts keeps its claim

- **Found by:** a tester's script.
- **How it shows:** A guest that its timer had halted is taken over without `--cancel-timer`. `create` fails, but leaves the halted workload and its claim, so the old site cannot take it back. Nothing is lost.
- **Cause:** Only a running primary can say that it has served nobody, and a halted one has stepped down.

- **Fix:** the `Node` answers in place of the `Primary`. It knows whether anybody was served in its own terms, and only a swap lets a halted workload go on. If the crash also destroyed its image, the command asks the witnesses, and gives the claim back if they have no input or output at all. No test reaches that case.
- **Test:** `test_a_successor_that_halts_before_it_serves_gives_its_claim_back`.
