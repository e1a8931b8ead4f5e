# Bug 78: a replace with a new Account was confirmed, and its fills went to the old one

Found by a model tester of the known bugs.

**Cause.** The replace's Account was never read.

**Fix.** A replace that names another Account is refused.

**Test.** `Terms.AReplaceCannotChangeTheAccount`. **Cost.** None.
