# Bug 844: a signal that a child ignored cut its write short

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

A blocking write of 300,000 bytes returned 65,536 after an ignored SIGHUP.

Its parent made the call for it, and let any signal interrupt that.

## The fix

Each forwarded call now says which signals the child blocks or ignores. The case `forked_waits` of `LikeLinux` shows it.
