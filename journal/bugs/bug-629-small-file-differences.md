# Bug 629: six calls on files and sockets answered otherwise than on Linux

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

`link`, `unlink` and `rename` left `st_ctime` alone, and `sendfile` took a target with `O_APPEND`. `epoll` missed the reset after a write to a closed local peer, and `readlink` of a descriptor failed with no event.

Each was a corner that no case compared with Linux.

## The fix

The last has an event, and the others are mended. So is `linkat` of a file that has lost its last name.
The cases `odd_names_and_times` and `odd_sockets` of `LikeLinux` show them, with `Refusals.WhatCannotBeAnsweredRightlyIsTold`.
