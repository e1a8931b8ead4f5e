# Bug 37: EAGAIN from `UFFDIO_WRITEPROTECT` would have ended the guest

**Found by** earlier checks, in Linux's manual. It was never seen. The bug's other half, the PSK callback's buffer, was left as it is: that belongs to the thread, and OpenSSL copies it before the thread can ask again.

**Fix.** The runtime asks again. It needs a rebuilt guest.

**Test.** `Protection.IsAskedForAgainAfterEagain` changes one call's result by ptrace.

**Cost.** None.
