# Bug 68: with a full heap, a ResendRequest got a Logout and no fills

Found by a model tester of the shipped guests. It failed alike on every try.

**Cause.** A resend allocates, and orders had taken all.

**Fix.** The matcher holds a reserve that orders cannot take. A resend, and the input behind it, draw on it when `new` fails. Marks are a list, and so need no large block.

**Test.** `FullHeap.AResendDrawsOnTheReserve`. **Cost.** The reserve, from 2.5 MiB up, counts as heap in use, though it is hardly touched.
