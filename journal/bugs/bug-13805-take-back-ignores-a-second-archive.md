# Bug 13805: a take-back ignored a claim in the workload's other archive

**Found by** a model tester. Another site took over by force from the second archive. The take-back from the first passed, and both served.

**Cause.** It read only the archive that it was given, and so did the take-back of a killed `delete`.

**Fix.** Both read the end of each archive in the record, and refuse on a claim, or if one cannot be read.

**Cost.** An archive that is out of reach, or has another key, must be given up with `--forget` first.

**Test.** `test_a_take_back_reads_every_archive`.
