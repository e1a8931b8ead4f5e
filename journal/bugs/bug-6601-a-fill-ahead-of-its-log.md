# Bug 6601: a fill that is ahead of its log can take another history

**Open, and it can restore wrong pages.**

- **Found by:** `LosesNothingOnADiskThatIsAlsoFullSlowAndFailing`, in about one run of fifteen. A fill had blocks as of entry 111, and a log that ended at 102. The test went on with other entries from 103.
- **Cause:** a fill saves its manifest without waiting for its log, and a block's `as_of` is an index with no term. A replay skips the entries up to it, whoever wrote them. `Store::truncate` guards that index, but here nothing is truncated.
- **In the product, by reading:** no record names such a witness, so no primary or unaided restore uses it. But a forced recovery extends unnamed witnesses with stopgap logs, across terms, and bridges allow the same. Its plan may even call that safe. It has not been shown on a cluster.
- **Wrong guesses:** merges that were put off, since each failure followed one; and then that only the test could go on from such a copy.
- **A fix, not yet made:** until its log reaches `exact_from`, a witness takes only entries of the term that filled it. Refusing it in `Store::open` would miss one whose host never restarted.
- **Tests:** the expected failure `PowerLoss.OpenBug6601AFillAheadOfItsLogTakesAnotherHistory`. The random trials end where they would meet it; remove that `break` with the fix.
