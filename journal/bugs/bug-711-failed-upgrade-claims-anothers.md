# Bug 711: a failed upgrade took another's success for its own

A tester's script showed it. After an error, the command read the record to see whether its swap had landed all the same. Any later upgrade to the same program, arguments and memory counted, though its files differed.

The command now draws the Spec's `conversion` id, and claims only a record that has it. A host of 0.5.0 draws its own, so with one of those a lost answer ends in "may have been upgraded", and exit code 1.

Test: `Moving.AChangeThatFailsDoesNotClaimAnothersThatLooksTheSame`.
