# Bug 37: EAGAIN from `UFFDIO_WRITEPROTECT` would have ended the guest

**Found by** earlier checks, in Linux's manual. It was never seen. This page covers only that half of the bug, not the PSK callback.

**Fix.** The runtime asks again. It needs a rebuilt guest.

**Test.** `Protection.IsAskedForAgainAfterEagain` changes one call's result by ptrace.

**Cost.** None.
